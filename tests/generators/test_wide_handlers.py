import subprocess
import sys

import pytest

from benchmarks.company.wide.bugs import WIDE_BUGS
from benchmarks.company.wide.services import generate_wide_model
from benchmarks.company.wide.specifications import DESIGNS
from retrycheck.premises.slicing import iter_obligation_ids
from tests.support.cases import list_mismatches
from tests.support.models import REPOSITORY_ROOT, load_text

SMALL_SIZE_FACTOR = 0.15
# These handlers increment behind a version guard, so a late input loses its amount.
LOST_INCREMENT_SEEDS = (2, 11)


def check_labels(model, directory):
    path = directory / f"{model.name}.yaml"
    path.write_text(model.text)
    assert list_mismatches(path) == []


@pytest.mark.parametrize("seed", range(18))
def test_small_handler_without_a_bug_is_proven_with_its_peers(seed, tmp_path):
    model = generate_wide_model(seed, SMALL_SIZE_FACTOR, bug=None)
    assert model.verdicts.keys() == set(iter_obligation_ids(load_text(model.text).model))
    if seed in LOST_INCREMENT_SEEDS:
        path = tmp_path / "model.yaml"
        path.write_text(model.text)
        (mismatch,) = list_mismatches(path)
        assert "/recoverability: expected proven, got unknown" in mismatch
        assert "makes it skip a late input" in mismatch
    else:
        check_labels(model, tmp_path)


def test_a_peer_that_only_writes_bookkeeping_has_no_label():
    model = generate_wide_model(73436)
    assert "settle_booking_case_3:" in model.text
    assert model.verdicts.keys() == set(iter_obligation_ids(load_text(model.text).model))


@pytest.mark.parametrize(("index", "bug"), list(enumerate(WIDE_BUGS)))
def test_small_handler_with_a_bug_is_disproven(index, bug, tmp_path):
    designs = WIDE_BUGS[bug].designs
    model = generate_wide_model(
        DESIGNS.index(designs[index % len(designs)]), SMALL_SIZE_FACTOR, bug
    )
    assert list(model.verdicts.values()) == ["disproven"]
    check_labels(model, tmp_path)


@pytest.mark.parametrize("size_factor", [None, 10])
def test_command_writes_valid_models_of_every_design_and_shape(size_factor, tmp_path):
    options = ["--size-factor", str(size_factor)] if size_factor else []
    command = [
        sys.executable,
        "-m",
        "benchmarks.company.wide",
        "--first-seed=40",
        *options,
        tmp_path,
    ]
    subprocess.run(command, cwd=REPOSITORY_ROOT, check=True)
    models = [generate_wide_model(seed, size_factor) for seed in range(40, 58)]
    assert {path.stem: path.read_text() for path in tmp_path.iterdir()} == {
        model.name: model.text for model in models
    }
    assert len({(model.aggregate.shape, model.aggregate.design) for model in models}) == 18
    for model in models:
        assert model.verdicts.keys() <= set(iter_obligation_ids(load_text(model.text).model))
