# One fault at peak load, and a soak

## Questions for separate machines

The machine of the other measurements is shared, and cannot cut a node off. Neither question was measured since the planner got its template and its forms.

1. At full size and peak load, does a pull request take over two minutes or get an unknown when one server, one machine of workers or the store's leader is killed, paused or cut off?
2. Which process still grows after 30 minutes of uneven load with such faults?

The smallest deployment that survives each fault has three store nodes, two servers and two machines of workers.

The first run saturated the servers, so it could not tell a fault's cost from the backlog's. The second gives each fault a load of its own, and then runs the soak.

3. Does ten times the company get a clear refusal from a server of 8 GiB?
