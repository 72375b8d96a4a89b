"""Finds which of a published component and the pending ones can enter a head together."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Coroutine, Hashable, Mapping, Sequence
from dataclasses import dataclass, field

from retrycheck.client.names import get_component_prefix
from retrycheck.model.errors import Diagnostic, build_limit_error
from retrycheck.service.errors import LimitExceededError
from retrycheck.service.storage.manifests import ManifestIndex, StoredFile, VerifiedFiles
from retrycheck.service.storage.policies import compute_content_id
from retrycheck.service.storage.projects import Head, PublicationRequest
from retrycheck.service.submissions import replace_components

# While many components wait for each other, validating each alone would delay every publication.
_MAX_EXAMINED_COMPONENT_COUNT = 16

# Returns the errors that the head gains if these components enter it.
FindErrors = Callable[[Collection[str]], Awaitable[Sequence[Diagnostic]]]
# Takes a model, the components that may change only their declarations, and the head.
ValidateFiles = Callable[
    [VerifiedFiles, Collection[str], Head], Coroutine[None, None, list[Diagnostic]]
]


@dataclass(frozen=True)
class Proposal:
    """`candidates` has the files of the published component and of each pending one."""

    request: PublicationRequest
    head: Head
    head_files: Mapping[str, StoredFile]
    candidates: Mapping[str, Mapping[str, StoredFile]]
    manifests: ManifestIndex
    validate_files: ValidateFiles
    _validations: dict[frozenset[str], asyncio.Task[list[Diagnostic]]] = field(default_factory=dict)

    def build_model(self, names: Collection[str]) -> VerifiedFiles:
        files = replace_components(self.head_files, {name: self.candidates[name] for name in names})
        return self.manifests.build_files(files, self.request.files)

    def select_restricted(self, names: Collection[str]) -> set[str]:
        """A pending component does not gain the scope of a later publication's token."""
        component = self.request.component
        own_names = {component} if self.request.has_project_scope else set()
        return set(names) - (self.head.unrestricted_components - {component}) - own_names

    def list_content_ids(self, names: Collection[str]) -> list[str]:
        return [compute_content_id(n, self.candidates[n], self.head_files) for n in sorted(names)]

    async def find_errors(self, names: Collection[str]) -> list[Diagnostic]:
        try:
            errors = await self._validate_model(frozenset(names))
        except LimitExceededError as error:
            if {*names} == {self.request.component}:
                raise
            # The files of a pending component must not get another's publication refused.
            return list(build_limit_error(error.reply.message).diagnostics)
        # A later release can reject a head. Its components must then be able to repair it.
        known_errors = await self._validate_model(frozenset()) if errors else []
        known_keys = set(map(_get_error_key, known_errors))
        return [error for error in errors if _get_error_key(error) not in known_keys]

    def _validate_model(self, names: frozenset[str]) -> asyncio.Task[list[Diagnostic]]:
        if names not in self._validations:
            model, restricted = self.build_model(names), self.select_restricted(names)
            validation = self.validate_files(model, restricted, self.head)
            self._validations[names] = asyncio.create_task(validation)
        return self._validations[names]


async def find_needed_components(
    published: str, valid: Collection[str], find_errors: FindErrors
) -> set[str]:
    """Return `published`, and those of the components `valid` without which it has errors."""
    if not await find_errors({published}):
        return {published}
    needed = set(valid)
    for name in sorted(needed - {published}):
        if not await find_errors(needed - {name}):
            needed.remove(name)
    return needed


async def select_components(
    published: str, candidates: Collection[str], find_errors: FindErrors
) -> dict[str, Sequence[Diagnostic]]:
    """Return the `candidates` that must stay out of the head, each with its errors.

    All are tried together, without those that cause errors. That repeats for the rejected ones,
    until none enters.
    """
    entered: set[str] = set()

    async def find_added_errors(names: Collection[str]) -> Sequence[Diagnostic]:
        return await find_errors(entered.union(names))

    while True:
        rejected: dict[str, Sequence[Diagnostic]] = {}
        entering = set(candidates) - entered
        while entering and (errors := await find_added_errors(entering)):
            rejected |= await _find_causes(entering, errors, published, find_added_errors)
            entering -= rejected.keys()
        if not entering and published in rejected:
            rejected[published] = await find_added_errors({published})
            entering = set() if rejected[published] else {published}
        if not entering:
            return rejected
        entered |= entering


async def _find_causes(
    names: set[str], errors: Sequence[Diagnostic], published: str, find_errors: FindErrors
) -> Mapping[str, Sequence[Diagnostic]]:
    """Return at least one of the components `names` that cause `errors`, with its errors."""
    blamed = {name: own for name in names if (own := _select_own_errors(errors, name))}
    is_head_valid = sum(map(len, blamed.values())) == len(errors)
    if is_head_valid and len(blamed) > _MAX_EXAMINED_COMPONENT_COUNT:
        return blamed
    keys = set(map(_get_error_key, errors))
    # No other component resolves an error that remains from the component's attempt alone.
    for suspects in (blamed.keys(), names - blamed.keys()):
        causes = {}
        for name in sorted(suspects):
            if remaining := [e for e in await find_errors({name}) if _get_error_key(e) in keys]:
                causes[name] = remaining
        if causes:
            return causes
    # The components conflict with each other. One that can enter alone is left out last.
    ranks = {name: (not await find_errors({name}), name == published, name) for name in names}
    order = sorted(names, key=ranks.__getitem__)
    for name in (each for each in order if not ranks[each][0]):
        if not await find_errors(names - {name}):
            return {name: errors}
    for name in order:
        if _get_error_key(errors[0]) not in map(_get_error_key, await find_errors(names - {name})):
            return {name: errors}
    return {order[0]: errors}


def _get_error_key(error: Diagnostic) -> Hashable:
    """The hint is left out, because it lists names that other components declare."""
    return error.location, error.code, error.message


def _select_own_errors(errors: Sequence[Diagnostic], component: str) -> list[Diagnostic]:
    prefix = get_component_prefix(component)
    return [error for error in errors if error.location and error.location.file.startswith(prefix)]
