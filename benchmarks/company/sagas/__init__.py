"""The sagas and platform services of the *flows* company.

A saga has a coordinator and 2 to 7 stages, each in another service. The coordinator sends each
stage its command in turn. If a stage refuses, or the timer of the first expires, it sends each
earlier stage a reversal. The saga's flow states that every case ends confirmed with the work of
all stages, or cancelled with none. A confirmation is also published to a shared topic, and a
cancellation to the notification service that all sagas share.
"""
