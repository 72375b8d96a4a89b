"""Validates the jobs of docs/ci.md, and runs their shell steps."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import yaml

from tests.support.models import REPOSITORY_ROOT
from tests.support.reports import create_charge_document, edit_document

PAGE = (REPOSITORY_ROOT / "docs" / "ci.md").read_text()
BLOCKS = [yaml.safe_load(text) for text in re.findall(r"```yaml\n(.*?)```", PAGE, re.DOTALL)]
GITHUB, (GITHUB_PROJECT_STEP,), GITHUB_PUBLICATION, GITLAB, GITLAB_PROJECT = BLOCKS
*_, LABEL_STEP, GITHUB_STEP, COMMENT_STEP = GITHUB["jobs"]["retrycheck"]["steps"]
GITHUB_PROJECT = edit_document(GITHUB, {"jobs/retrycheck/steps/4": GITHUB_PROJECT_STEP})
(LOCAL_SCRIPT,) = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)

# For each system: the steps that check and that publish, and the file that it shows.
REPOSITORY_JOBS = {
    "github": (GITHUB_STEP["run"], None, "retrycheck.md"),
    "gitlab": (GITLAB["retrycheck"]["script"][0], None, "retrycheck.xml"),
}
PROJECT_JOBS = {
    "github": (
        GITHUB_PROJECT_STEP["run"],
        GITHUB_PUBLICATION["jobs"]["publish"]["steps"][-1]["run"],
        "retrycheck.md",
    ),
    "gitlab": (
        GITLAB_PROJECT["retrycheck"]["script"][0],
        GITLAB_PROJECT["publish-model"]["script"][0],
        "retrycheck.xml",
    ),
}
APPROVAL = {"ALLOW_WEAKENED": "yes", "CI_MERGE_REQUEST_LABELS": "bug,allow-weakened::abc"}
INVALID_MODEL = {"service": {}}
BASE_SCRIPTS = {name: job[0] for name, job in REPOSITORY_JOBS.items()} | {"local": LOCAL_SCRIPT}
# With this variable, git treats a repository like that of another user.
OTHER_OWNER = "export GIT_TEST_ASSUME_DIFFERENT_OWNER=1 GIT_CONFIG_GLOBAL= GIT_CONFIG_NOSYSTEM=1"
COMMIT_ALL = "git add --all && git commit -q --no-gpg-sign -m Edit"
# Keeps the comments of pull request 7 in a file, and lists them in pages of one.
GH_PROGRAM = """
import argparse, json, pathlib
parser = argparse.ArgumentParser()
for name in ("command", "path", "--method", "--field"):
    parser.add_argument(name)
for name in ("--paginate", "--silent"):
    parser.add_argument(name, action="store_true")
arguments, store = parser.parse_args(), pathlib.Path(__file__).with_name("comments.json")
comments = json.loads(store.read_text())
route = arguments.method, arguments.path.removeprefix("repos/team/billing/issues/")
body = arguments.field and pathlib.Path(arguments.field.removeprefix("body=@")).read_text()
if route == (None, "7/comments"):
    print(*(json.dumps([comment]) for comment in comments), "[]")
elif route == (None, "7/labels"):
    print(json.dumps(comments))
elif route == ("POST", "7/comments"):
    comments.append({"id": len(comments), "user": {"type": "Bot"}, "body": body})
else:
    assert route[0] == "PATCH"
    comments[int(route[1].removeprefix("comments/"))]["body"] = body
store.write_text(json.dumps(comments))
"""


class Repository:
    def __init__(self, directory, cluster):
        self.path, self._program_directory = directory / "repository", directory / "bin"
        self.comments_path = self._program_directory / "comments.json"
        for path in (self.path / "models", self._program_directory):
            path.mkdir(parents=True)
        (self._program_directory / "gh").write_text(f"#!{sys.executable}{GH_PROGRAM}")
        (self._program_directory / "gh").chmod(0o755)
        paths = (self._program_directory, Path(sys.executable).parent, os.environ["PATH"])
        self._environment = os.environ | cluster.get_environment()
        self._environment |= {
            "PATH": os.pathsep.join(map(str, paths)),
            "RETRYCHECK_PUBLISH_TOKEN": cluster.token,
            "PROJECT": directory.name,
            "COMPONENT": "billing",
            "RUNNER_TEMP": str(directory),
            "TMPDIR": str(directory),
            "GITHUB_REPOSITORY": "team/billing",
            "CI_MERGE_REQUEST_DIFF_BASE_SHA": "HEAD^1",
            **dict.fromkeys(("NUMBER", "CI_MERGE_REQUEST_IID"), "7"),
            **dict.fromkeys(("GITHUB_SHA", "CI_COMMIT_SHA"), "abc"),
        }
        self.run_script(
            "git init && git config user.name test && git config user.email t@example.com"
        )
        self.run_script("git commit --allow-empty --no-gpg-sign --message=Start")

    def commit_model(self, document):
        (self.path / "models" / "a.yaml").write_text(yaml.safe_dump(document))
        assert self.run_script("git add models && git commit --no-gpg-sign -m Edit").returncode == 0

    def run_script(self, script, **variables):
        return subprocess.run(
            ["bash", "-eo", "pipefail", "-c", script],
            cwd=self.path,
            env=self._environment | variables,
            capture_output=True,
            text=True,
            check=False,
        )

    def check_job(self, job, expected_code, expected_text, **variables):
        script, _, file_name = job
        result = self.run_script(script, **variables)
        assert result.returncode == expected_code, result.stdout + result.stderr
        assert expected_text in (self.path / file_name).read_text()
        return result


@pytest.fixture
def repository(cluster, tmp_path):
    return Repository(tmp_path, cluster)


def create_model(*verdicts):
    return create_charge_document(verdicts)


@pytest.mark.parametrize(
    ("job", "schema"),
    [
        *((job, "github-workflows") for job in (GITHUB, GITHUB_PROJECT, GITHUB_PUBLICATION)),
        *((job, "gitlab-ci") for job in (GITLAB, GITLAB_PROJECT)),
    ],
)
def test_job_matches_its_schema(tmp_path, job, schema):
    # PyYAML reads the key `on` as a Boolean.
    (tmp_path / "job.json").write_text(json.dumps(job).replace('"true":', '"on":'))
    command = [sys.executable, "-m", "check_jsonschema", f"--builtin-schema=vendor.{schema}"]
    result = subprocess.run([*command, tmp_path / "job.json"], capture_output=True, check=False)
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("job", REPOSITORY_JOBS.values(), ids=REPOSITORY_JOBS)
def test_job_of_one_repository(repository, job):
    repository.commit_model(create_model("disproven"))
    repository.check_job(job, 1, "service0000.charge/idempotency")
    repository.commit_model(create_model("disproven", "proven"))
    repository.check_job(job, 3, "it opts out of")
    repository.check_job(job, 0, "service0001.charge/idempotency", **APPROVAL)
    repository.commit_model(create_model("disproven", "disproven"))
    result = repository.check_job(job, 1, "/v1/runs/run-", **APPROVAL)
    assert "models/a.yaml" in result.stdout
    repository.commit_model(INVALID_MODEL)
    result = repository.check_job(job, 2, "models/a.yaml:1:1")
    assert job[2] != "retrycheck.md" or result.stdout.startswith(
        "::error file=models/a.yaml,line=1,"
    )
    repository.commit_model(create_model("disproven", "disproven"))
    result = repository.check_job(job, 0, "")
    assert "is invalid, so an earlier one is used" in result.stdout
    repository.commit_model(INVALID_MODEL)
    repository.commit_model(create_model("disproven", "disproven", "disproven"))
    repository.check_job(job, 1, "service0002.charge/idempotency")


@pytest.mark.parametrize("job", REPOSITORY_JOBS.values(), ids=REPOSITORY_JOBS)
def test_base_has_the_latest_content_of_a_linked_file(repository, job):
    (repository.path / "models" / "a.yaml").symlink_to("../model.yaml")
    for verdict in ("disproven", "proven", "disproven"):
        (repository.path / "model.yaml").write_text(yaml.safe_dump(create_model(verdict)))
        assert (
            repository.run_script("git add . && git commit --no-gpg-sign -m Edit").returncode == 0
        )
    repository.check_job(job, 1, "service0000.charge/idempotency")


@pytest.mark.parametrize("job", REPOSITORY_JOBS.values(), ids=REPOSITORY_JOBS)
def test_job_gives_the_service_the_base_for_the_rollout(repository, job):
    path = "services/service0000/operations/charge/steps"
    for key in ("input.id", ["charge", "input.id"]):
        edits = {"externals/psp/idempotency": "by_key", path: [{"call": "psp", "key": key}]}
        repository.commit_model(edit_document(create_model("disproven"), edits))
    repository.check_job(job, 1, "service0000.charge/rollout")


@pytest.mark.parametrize("job", PROJECT_JOBS.values(), ids=PROJECT_JOBS)
def test_jobs_of_a_project(repository, job):
    repository.commit_model(create_model("disproven", "proven"))
    result = repository.run_script(job[1])
    assert result.returncode == 0, result.stderr
    repository.check_job(job, 0, "")
    repository.commit_model(create_model("disproven"))
    repository.check_job(job, 3, "operation service0001.charge was removed")
    repository.check_job(job, 0, "", **APPROVAL)
    repository.commit_model(create_model("disproven", "disproven"))
    assert "models/a.yaml" in repository.check_job(job, 1, "service0001.charge").stdout
    repository.commit_model(INVALID_MODEL)
    repository.check_job(job, 2, "models/a.yaml:1:1")
    assert repository.run_script(job[1]).returncode == 2


def publish_from_shallow_clone(repository, script, commit):
    """Return the result of the job in a clone of depth 1, and the head's file afterwards."""
    clone = (
        f"rm -rf ../clone ../head; git init -q ../clone; cd ../clone; "
        f"git fetch -q --depth=1 file://{repository.path} {commit}; git checkout -q FETCH_HEAD"
    )
    result = repository.run_script(f"{clone}\n{script}", GITHUB_SHA=commit, CI_COMMIT_SHA=commit)
    repository.run_script('retrycheck pull ../head --project "$PROJECT"')
    return result, (repository.path.parent / "head/billing/a.yaml").read_text()


def commit_comment(repository, comment, commit_time):
    (repository.path / "models/a.yaml").write_text(
        f"{yaml.safe_dump(create_model('proven'))}# {comment}"
    )
    script = "git add models; git commit -q --no-gpg-sign -m Edit; git rev-parse HEAD"
    return repository.run_script(script, GIT_COMMITTER_DATE=f"@{commit_time} +0000").stdout.strip()


@pytest.mark.parametrize("job", PROJECT_JOBS.values(), ids=PROJECT_JOBS)
def test_job_for_an_earlier_commit_does_not_revert_the_head(repository, job):
    # The clock of the fourth commit is behind, and the fifth reverts to the first.
    edits = (("one", 1000), ("two", 2000), ("three", 3000), ("four", 2500), ("one", 5000))
    one, two, three, four, revert = (commit_comment(repository, *edit) for edit in edits)
    for commit, option, expected_error, expected_comment in (
        (two, "", None, "two"),
        (four, "", None, "four"),
        (one, "", f"was committed before {four}", "four"),
        (two, "", "was published as version 1", "four"),
        (three, "", f"is an ancestor of {four}", "four"),
        (three, "--allow-older", None, "three"),
        (four, "", None, "four"),
        (revert, "", None, "one"),
    ):
        script = f"{job[1].strip()} --no-wait {option}"
        result, head = publish_from_shallow_clone(repository, script, commit)
        assert result.returncode == (2 if expected_error else 0), result.stderr
        assert (expected_error or "published billing") in result.stderr
        assert head.endswith(f"# {expected_comment}")


def test_publication_without_a_label_has_the_commit_of_unchanged_files(repository):
    publish = 'retrycheck publish models --project "$PROJECT" --component billing --no-wait'
    commit_comment(repository, "one", 1000)
    commit_comment(repository, "two", 1000)
    scripts = ("true", "git checkout -q HEAD^", "echo >> models/a.yaml")
    assert [repository.run_script(f"{s}; {publish}").returncode for s in scripts] == [0, 2, 0]


@pytest.mark.parametrize("jobs", [REPOSITORY_JOBS, PROJECT_JOBS], ids=["repository", "project"])
def test_comment_replaces_only_its_own_and_never_stays_green(repository, jobs):
    others = [
        {"id": 0, "user": {"type": "Bot"}, "body": "Coverage: 80%"},
        {
            "id": 1,
            "user": {"type": "User"},
            "body": "<!-- retrycheck --><!-- retrycheck billing -->",
        },
    ]
    repository.comments_path.write_text(json.dumps(others))
    repository.commit_model(create_model("proven"))
    repository.run_script(PROJECT_JOBS["github"][1])
    for document, variables, title in (
        (None, {}, "✅"),
        (INVALID_MODEL, {}, "the model is invalid"),
        (None, {"RETRYCHECK_TOKEN": "revoked"}, "did not finish"),
    ):
        if document is not None:
            repository.commit_model(document)
        repository.run_script(jobs["github"][0], **variables)
        result = repository.run_script(COMMENT_STEP["run"])
        assert result.returncode == 0, result.stderr
        *unchanged, comment = json.loads(repository.comments_path.read_text())
        assert (unchanged, title in comment["body"].splitlines()[0]) == (others, True)


@pytest.mark.parametrize("jobs", [REPOSITORY_JOBS, PROJECT_JOBS], ids=["repository", "project"])
def test_gitlab_label_approves_only_its_commit(repository, jobs):
    repository.commit_model(create_model("proven", "proven"))
    repository.run_script(PROJECT_JOBS["gitlab"][1])
    repository.commit_model(create_model("proven"))
    for variables, expected_code in (
        ({"CI_COMMIT_SHA": "later"}, 3),
        ({"CI_COMMIT_SHA": "merge", "CI_MERGE_REQUEST_SOURCE_BRANCH_SHA": "abc"}, 0),
    ):
        repository.check_job(jobs["gitlab"], expected_code, "", **APPROVAL, **variables)


@pytest.mark.parametrize("script", BASE_SCRIPTS.values(), ids=BASE_SCRIPTS)
@pytest.mark.parametrize("update", ["checkout", "none"])
def test_base_has_the_models_of_its_submodules(repository, cluster, tmp_path, script, update):
    variables = {"GIT_ALLOW_PROTOCOL": "file"}
    shared = Repository(tmp_path / "shared", cluster)
    shared.commit_model(create_model("proven", "proven"))
    shared.commit_model(create_model("proven"))
    commit = "git add models && git commit --no-gpg-sign -m Edit"
    commit += " && git rm -q --ignore-unmatch vendor"
    library = Repository(tmp_path / "library", cluster)
    repository.run_script(f"git submodule add {library.path} vendor", **variables)
    library.path.rename(tmp_path / "deleted")
    for command in (
        f"git submodule add {shared.path} models/shared && git -C models/shared checkout HEAD^"
        f" && git config -f .gitmodules submodule.models/shared.update {update}"
        " && git add .gitmodules",
        "git -C models/shared checkout -",
    ):
        assert repository.run_script(f"{command} && {commit}", **variables).returncode == 0
    result = repository.run_script(script, **variables)
    assert (result.returncode, "service0001.charge" in result.stdout) == (3, True), result.stderr


def test_github_jobs_cover_retargeting_and_keep_the_publishing_token_from_branches():
    # PyYAML reads the key `on` as a Boolean.
    assert ("edited" in GITHUB[True]["pull_request"]["types"], "merge_group" in GITHUB[True]) == (
        True,
        True,
    )
    assert GITHUB_PUBLICATION["jobs"]["publish"]["environment"] == "publish-model"


def test_merge_queue_compares_all_its_commits_with_the_target(repository):
    repository.commit_model(create_model("proven"))
    repository.commit_model(create_model("disproven"))
    repository.run_script("git commit --allow-empty --no-gpg-sign --message=Last")
    repository.check_job(REPOSITORY_JOBS["github"], 1, "idempotency", TARGET="HEAD~2", **APPROVAL)


@pytest.mark.parametrize("label", ["allow-weakened", "bug"])
def test_merge_queue_allows_weakenings_only_for_a_labelled_pull_request(repository, label):
    repository.comments_path.write_text(json.dumps([{"name": label}]))
    reference, path = "refs/heads/gh-readonly-queue/main/pr-7-abc", repository.path / "variables"
    result = repository.run_script(LABEL_STEP["run"], GITHUB_REF=reference, GITHUB_ENV=str(path))
    expected = "" if label == "bug" else "ALLOW_WEAKENED=yes\n"
    assert (result.returncode, path.read_text()) == (0, expected)
    assert "merge_group" not in GITHUB["jobs"]["retrycheck"]["env"]["ALLOW_WEAKENED"]


def test_each_job_checks_out_submodules():
    workflows = (GITHUB["jobs"]["retrycheck"], GITHUB_PUBLICATION["jobs"]["publish"])
    strategies = [job["steps"][0]["with"]["submodules"] for job in workflows]
    for job in (GITLAB["retrycheck"], GITLAB_PROJECT[".retrycheck"]):
        strategies.append(job["variables"]["GIT_SUBMODULE_STRATEGY"])
    assert set(strategies) == {"recursive"}


@pytest.mark.parametrize("job", REPOSITORY_JOBS.values(), ids=REPOSITORY_JOBS)
def test_history_without_a_valid_base_needs_a_review(repository, job):
    repository.commit_model(INVALID_MODEL)
    repository.commit_model(create_model("proven"))
    repository.check_job(job, 3, "is invalid")
    repository.check_job(job, 0, "is invalid", **APPROVAL)


def test_job_without_a_service(repository):
    repository.commit_model(create_model("disproven", "proven"))
    repository.commit_model(create_model("disproven", "disproven"))
    result = repository.run_script(LOCAL_SCRIPT)
    assert (result.returncode, result.stdout.count("::error file=models/a.yaml")) == (1, 1)


@pytest.mark.parametrize("script", BASE_SCRIPTS.values(), ids=BASE_SCRIPTS)
def test_base_without_a_model_file_is_no_base(repository, script):
    repository.run_script("touch models/README.md && git add . && git commit --no-gpg-sign -m Base")
    repository.commit_model(create_model("proven"))
    result = repository.run_script(script)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("script", BASE_SCRIPTS.values(), ids=BASE_SCRIPTS)
@pytest.mark.parametrize(
    ("setup", "expected_code"),
    [
        (OTHER_OWNER, 4),
        ('git clone -q --depth=1 "file://$PWD" ../clone; cd ../clone', 4),
        ("cp -r models ../generated; mkdir build; cd build; cp -r ../../generated models", 4),
        (
            f"mv models ../outside; ln -s ../outside models; {COMMIT_ALL}; touch a; {COMMIT_ALL}; "
            "git replace --graft HEAD^; export RUNNER_TEMP=$(mktemp -d) TMPDIR=$(mktemp -d)",
            2,
        ),
    ],
    ids=["other_owner", "shallow_clone", "untracked", "link_to_outside"],
)
def test_job_fails_if_it_cannot_read_the_base(repository, script, setup, expected_code):
    repository.commit_model(create_model("proven", "proven"))
    repository.commit_model(create_model("proven"))
    result = repository.run_script(f"{setup}\n{script}")
    assert result.returncode == expected_code, result.stdout + result.stderr


@pytest.mark.parametrize("script", BASE_SCRIPTS.values(), ids=BASE_SCRIPTS)
def test_job_in_a_subdirectory_finds_its_base(repository, script):
    path = repository.path / "billing/models/a.yaml"
    path.parent.mkdir(parents=True)
    for verdicts in (("proven", "proven"), ("proven",)):
        path.write_text(yaml.safe_dump(create_model(*verdicts)))
        assert repository.run_script(COMMIT_ALL).returncode == 0
    result = repository.run_script(f"cd billing\n{script}")
    assert (result.returncode, "service0001.charge" in result.stdout) == (3, True), result.stderr


@pytest.mark.parametrize("directory", ["..", "../bin", "models"])
@pytest.mark.parametrize("option", ["", "--label commit=$commit"], ids=["head", "label"])
def test_publication_reads_the_repository_of_the_model(repository, directory, option):
    script = (
        f"commit=$(git rev-parse HEAD) models=$PWD/models; cd {directory}; "
        f'retrycheck publish "$models" --project "$PROJECT" --component billing --no-wait {option}'
    )
    commit_comment(repository, "one", 1000)
    commit_comment(repository, "two", 2000)
    assert repository.run_script(script).returncode == 0
    result = repository.run_script(f"git checkout -q HEAD^; {script}")
    assert (result.returncode, "is an ancestor of" in result.stderr) == (2, True)


@pytest.mark.parametrize("option", ["", "--label commit=$commit"], ids=["head", "label"])
def test_publication_of_a_submodule_has_the_commit_of_its_superproject(
    repository, cluster, tmp_path, option
):
    shared = Repository(tmp_path / "shared", cluster)
    shared.commit_model(create_model("proven"))
    script = f"git submodule -q add {shared.path} shared; {COMMIT_ALL}; touch a; {COMMIT_ALL}"
    assert repository.run_script(script, GIT_ALLOW_PROTOCOL="file").returncode == 0
    script = (
        "commit=$(git rev-parse HEAD); retrycheck publish shared/models "
        f'--project "$PROJECT" --component billing --no-wait {option}'
    )
    assert repository.run_script(script).returncode == 0
    assert repository.run_script(f"git checkout -q HEAD^; {script}").returncode == 2


@pytest.mark.parametrize("job", PROJECT_JOBS.values(), ids=PROJECT_JOBS)
def test_publication_is_refused_if_git_cannot_read_the_repository(repository, job):
    repository.commit_model(create_model("proven"))
    script = f"{OTHER_OWNER}\n{job[1].strip()} --no-wait"
    result = repository.run_script(script)
    assert (result.returncode, "dubious ownership" in result.stderr) == (2, True)
    assert "is at version 1" in repository.run_script(f"{script} --allow-older").stderr
