"""Starts a node's etcd, and reads and writes Patroni's keys in it."""

import base64
import json
import re
import subprocess
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import aiohttp

from retrycheck.service.replicated.directory import remove_directory
from retrycheck.service.replicated.fences import (
    FENCE_PREFIX,
    SUSPICION_TIMELINE,
    decode_timeline,
    encode_key,
)
from retrycheck.service.replicated.gate import Generation, Position
from retrycheck.service.replicated.members import Member, Members, Port
from retrycheck.service.replicated.programs import Programs
from retrycheck.service.replicated.settings import NodeSettings

_DEPARTURE_PREFIX = "departed/"
# The first key after all those with that prefix.
_DEPARTURES_END = "departed0"
_ABANDONED_KEY = "abandoned-timeline"


class Fence(NamedTuple):
    """It holds until its node has a timeline after `timeline`."""

    timeline: int
    revision: str


def start_etcd(
    settings: NodeSettings, generation: Generation, is_joining: bool
) -> subprocess.Popen[bytes]:
    """Start a member with no data, in a new cluster or after `EtcdClient.replace_member`."""
    directory, member = settings.directory, settings.member
    remove_directory(directory.etcd_path)
    peers = [f"{peer.name}={peer.get_url(Port.ETCD_PEER)}" for peer in settings.members]
    options = {
        "NAME": member.name,
        "DATA_DIR": directory.etcd_path,
        "LISTEN_CLIENT_URLS": f"https://{settings.get_bind_address(Port.ETCD_CLIENT)}",
        "LISTEN_PEER_URLS": f"https://{settings.get_bind_address(Port.ETCD_PEER)}",
        "ADVERTISE_CLIENT_URLS": member.get_url(Port.ETCD_CLIENT),
        "INITIAL_ADVERTISE_PEER_URLS": member.get_url(Port.ETCD_PEER),
        "INITIAL_CLUSTER": ",".join(peers),
        "INITIAL_CLUSTER_STATE": "existing" if is_joining else "new",
        "INITIAL_CLUSTER_TOKEN": "-".join(generation.nonces),
        # No member ever reads its disk again, so a slow disk need not cause elections.
        "UNSAFE_NO_FSYNC": "true",
        # The check would delay each replacement until all members were connected for 5 s.
        "STRICT_RECONFIG_CHECK": "false",
        "PRE_VOTE": "true",
        "AUTO_COMPACTION_MODE": "revision",
        "AUTO_COMPACTION_RETENTION": "1000",
        "SNAPSHOT_COUNT": "5000",
        "LOGGER": "zap",
        "LOG_LEVEL": "error",
        # The source address of a peer need not be its listed one.
        _select_address_check_option(directory.programs): "true",
    }
    for prefix in ("", "PEER_"):
        options |= {
            f"{prefix}CERT_FILE": directory.identity_path,
            f"{prefix}KEY_FILE": directory.identity_path,
            f"{prefix}TRUSTED_CA_FILE": directory.authority_path,
            f"{prefix}CLIENT_CERT_AUTH": "true",
        }
    # etcd refuses an unknown option, but ignores an unknown variable.
    environment = {f"ETCD_{name}": str(value) for name, value in options.items()}
    return directory.programs.start_program(directory.programs.etcd, environment=environment)


def _select_address_check_option(programs: Programs) -> str:
    """etcd 3.6 renamed the option, and refuses to start with both names."""
    output = programs.run_program(programs.etcd, "--version").stdout
    prefix = "EXPERIMENTAL_" if re.search(r"etcd Version: 3\.[45]\.", output) else ""
    return f"{prefix}PEER_SKIP_CLIENT_SAN_VERIFICATION"


class EtcdUnavailableError(Exception):
    """The member is down, has no quorum, or refused the request."""


class EtcdClient:
    """Sends linearizable requests to the etcd of `member`."""

    def __init__(self, session: aiohttp.ClientSession, member: Member) -> None:
        self._session = session
        self._url = member.get_url(Port.ETCD_CLIENT)

    async def has_cluster_version(self) -> bool:
        """A new cluster claims version 3.0 until all members have replied. Patroni then exits."""
        version = (await self._send_request("GET", "version"))["etcdcluster"]
        return version not in ("not_decided", "3.0.0")

    async def get_leader_name(self) -> str | None:
        entries = (await self._post("kv/range", _select_key("leader"))).get("kvs")
        return base64.b64decode(entries[0]["value"]).decode() if entries else None

    async def put_value(self, key: str, value: str) -> None:
        await self._post("kv/put", _build_entry(key, value))

    async def record_departure(self, member: Member) -> None:
        await self.put_value(_name_departure(member), "true")

    async def has_departed(self, member: Member) -> bool:
        """Tell whether a leader of this generation has begun to replace `member`."""
        return bool((await self._post("kv/range", _select_key(_name_departure(member)))).get("kvs"))

    async def map_departures(self) -> dict[str, str]:
        """Return the revision of each departure that this member has seen, by address."""
        selection = _select_key(_DEPARTURE_PREFIX) | {"range_end": encode_key(_DEPARTURES_END)}
        entries = (await self._post("kv/range", {**selection, "serializable": True})).get("kvs", ())
        return {
            base64.b64decode(entry["key"]).decode().rpartition("/")[2]: entry["mod_revision"]
            for entry in entries
        }

    async def delete_departure(self, member: Member, revision: str) -> None:
        """Do nothing if the departure has been recorded again since `revision`."""
        selection = _select_key(_name_departure(member))
        condition = selection | {"target": "MOD", "mod_revision": revision}
        await self._run_transaction([condition], {"request_delete_range": selection})

    async def get_leader_revision(self, leader_name: str) -> str | None:
        """Return the revision that created the leader key, if `leader_name` holds it."""
        entries = (await self._post("kv/range", _select_key("leader"))).get("kvs", ())
        value = _build_entry("leader", leader_name)["value"]
        return next(
            (entry["create_revision"] for entry in entries if entry["value"] == value), None
        )

    async def close_timeline(self, leader_revision: str, end: Position, peers: Members) -> bool:
        """Fence `peers`, unless the leader key of `leader_revision` has been deleted."""
        history = json.dumps([[end.timeline, end.lsn, "promotion"]])
        entries = [_build_entry("history", history)]
        entries += [_build_fence(peer, end.timeline) for peer in peers]
        condition = _select_key("leader") | {"target": "CREATE", "create_revision": leader_revision}
        return await self._run_transaction([condition], *({"request_put": e} for e in entries))

    async def get_fence(self, member: Member) -> Fence | None:
        entries = (await self._post("kv/range", _select_fence(member))).get("kvs")
        return Fence(decode_timeline(entries[0]), entries[0]["mod_revision"]) if entries else None

    async def abandon_timeline(self, fence: Fence, fenced: Members, candidate: Member) -> bool:
        """Fence `candidate` in place of `fenced`, unless a node has the key or `fence` is gone."""
        fences, timeline = [_select_fence(member) for member in fenced], fence.timeline + 1
        conditions = [key | {"target": "MOD", "mod_revision": fence.revision} for key in fences]
        return await self._run_transaction(
            [*conditions, _select_key("leader") | {"target": "CREATE", "create_revision": "0"}],
            *({"request_delete_range": key} for key in (*fences, _select_key("history"))),
            {"request_put": _build_fence(candidate, timeline)},
            {"request_put": _build_entry(_ABANDONED_KEY, str(timeline))},
        )

    async def get_abandoned_timeline(self) -> int:
        """Return the highest one of this generation, or 0."""
        entries = (await self._post("kv/range", _select_key(_ABANDONED_KEY))).get("kvs")
        return decode_timeline(entries[0]) if entries else 0

    async def delete_fence(self, member: Member, timeline: int) -> None:
        """Delete the fence of `member` if it is for a timeline before `timeline`."""
        fence = _build_fence(member, timeline)
        selection = {"key": fence["key"]}
        if (await self._post("kv/range", {**selection, "serializable": True})).get("kvs"):
            condition = fence | {"target": "VALUE", "result": "LESS"}
            await self._run_transaction([condition], {"request_delete_range": selection})

    async def release_leader_key(self, leader_name: str, *operations: object) -> bool:
        """Delete the key and run `operations`, if `leader_name` holds it."""
        deletion = {"request_delete_range": _select_key("leader")}
        condition = _build_entry("leader", leader_name) | {"target": "VALUE"}
        return await self._run_transaction([condition], deletion, *operations)

    async def depose_leader(self, leader: Member) -> bool:
        """Release its key and fence it. A holder of the key has no other fence to overwrite."""
        fence = _build_fence(leader, SUSPICION_TIMELINE)
        return await self.release_leader_key(leader.name, {"request_put": fence})

    async def replace_member(self, member: Member, peers: Members) -> None:
        """Remove every member but `peers`, and add a new one at the address of `member`."""
        kept_urls = [[peer.get_url(Port.ETCD_PEER)] for peer in peers]
        await self._remove_members(lambda urls: urls not in kept_urls)
        await self._post("cluster/member/add", {"peerURLs": [member.get_url(Port.ETCD_PEER)]})

    async def remove_member(self, member: Member) -> None:
        await self._remove_members(lambda urls: urls == [member.get_url(Port.ETCD_PEER)])

    async def _remove_members(self, is_selected: Callable[[list[str]], bool]) -> None:
        for entry in (await self._post("cluster/member/list", {}))["members"]:
            if is_selected(entry["peerURLs"]):
                await self._post("cluster/member/remove", {"ID": entry["ID"]})

    async def transfer_leadership(self, member: Member) -> None:
        """If this client's etcd leads the cluster, make that of `member` lead it."""
        status = await self._post("maintenance/status", {})
        if status.get("leader") != status["header"]["member_id"]:
            return
        for entry in (await self._post("cluster/member/list", {}))["members"]:
            if entry["peerURLs"] == [member.get_url(Port.ETCD_PEER)]:
                await self._post("maintenance/transfer-leadership", {"targetID": entry["ID"]})

    async def _run_transaction(self, conditions: list[dict[str, str]], *operations: object) -> bool:
        reply = await self._post("kv/txn", {"compare": conditions, "success": operations})
        return bool(reply.get("succeeded"))

    async def _post(self, route: str, body: Mapping[str, object]) -> dict[str, Any]:
        return await self._send_request("POST", f"v3/{route}", body)

    async def _send_request(self, method: str, route: str, body: object = None) -> dict[str, Any]:
        try:
            async with self._session.request(method, f"{self._url}/{route}", json=body) as response:
                response.raise_for_status()
                return dict(await response.json())
        except (aiohttp.ClientError, TimeoutError) as error:
            raise EtcdUnavailableError(f"{self._url}/{route}: {error!r}") from error


def _name_departure(member: Member) -> str:
    return _DEPARTURE_PREFIX + member.get_address()


def _select_key(key: str) -> dict[str, str]:
    return {"key": encode_key(key)}


def _select_fence(member: Member) -> dict[str, str]:
    return _select_key(FENCE_PREFIX + member.name)


def _build_fence(member: Member, timeline: int) -> dict[str, str]:
    """etcd compares values as bytes, so the number has a fixed width."""
    return _build_entry(FENCE_PREFIX + member.name, f"{timeline:010}")


def _build_entry(key: str, value: str) -> dict[str, str]:
    return _select_key(key) | {"value": base64.b64encode(value.encode()).decode()}
