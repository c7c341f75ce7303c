"""The promises about the life of a run, about permissions and about exit codes."""

import math
import re
from collections import Counter

from faults import checker as storage_checker
from independent.model import (
    CHANGING_SUBCOMMANDS,
    SUCCESS_EXIT_CODES,
    get_effect_time,
    get_option,
    get_team_suffix,
)
from independent.result_checks import describe_event, list_regressions

REFUSAL_PATTERN = re.compile("belongs to|only an administrator|may not|may write only|revoked")
UNKNOWN_RUN_PATTERN = re.compile("there is no run|has been deleted|was deleted")
# The other causes of exit code 2 that the users' commands can have.
USAGE_ERROR_PATTERN = re.compile("is (still )?running|has no result of a worker")
RECOVERY_SECONDS = 30


def get_earliest_deletion_time(run):
    return min((event["start_time"] for event in run.list_changes("delete")), default=math.inf)


def get_latest_deletion_time(run):
    return min(map(get_effect_time, run.list_changes("delete")), default=math.inf)


def check_existence(run):
    """A run exists from its acceptance until its deletion, and never again."""
    earliest_time, latest_time = get_earliest_deletion_time(run), get_latest_deletion_time(run)
    answers = [
        (event, event["exit_code"] != 2)
        for event in run.events[1:]
        if event["exit_code"] in SUCCESS_EXIT_CODES or _is_unknown_run(event, run.run_id)
    ]
    answers += [
        (event, any(item["run_id"] == run.run_id for item in runs))
        for event, runs in run.model.lists
        if event["start_time"] > get_effect_time(run.submission)
    ]
    absence_time = min([latest_time, *(event["time"] for event, exists in answers if not exists)])
    for event, exists in answers:
        if not exists and event["time"] < earliest_time:
            yield f"is accepted and not deleted, but {describe_event(event)} lacks it"
        if exists and event["start_time"] > absence_time:
            yield f"is deleted, but {describe_event(event)} has it"


def _is_unknown_run(event, run_id):
    error = event["error"]
    is_named = run_id in error and UNKNOWN_RUN_PATTERN.search(error)
    # A deletion can overtake a command that has already found the run.
    lacks_object = "is not stored" in error and run_id in (event["run_id"], *event["options"])
    return event["exit_code"] == 2 and (is_named or lacks_object)


def check_liveness(run):
    """The users resume each run until it is complete, so only a deletion may prevent that."""
    is_complete = any(report["status"] == "complete" for _, report in run.list_reports())
    if not is_complete and get_earliest_deletion_time(run) == math.inf:
        yield "never became complete"


def check_permissions(run):
    """Only the team and administrators change a run, and everybody may read it."""
    for event in run.events:
        if event["subcommand"] in CHANGING_SUBCOMMANDS and not run.is_permitted(event):
            # `cancel` of a stopped run only prints it. check_stop_reasons finds any effect.
            if event["exit_code"] in SUCCESS_EXIT_CODES and event["subcommand"] != "cancel":
                yield f"belongs to another team, but {describe_event(event)} succeeded"
        elif event["exit_code"] == 4 and REFUSAL_PATTERN.search(event["error"]):
            yield f"{describe_event(event)} is permitted, but was refused: {event['error']}"


def check_ownership(run):
    user = run.model.users[run.submission["user"]]
    if get_team_suffix(run.run_id) != ("" if user["is_administrator"] else user["team"]):
        yield f"of team {user['team']} has the wrong suffix"
    entries = [report["statistics"] for _, report in run.list_reports()]
    entries += [
        item for _, runs in run.model.lists for item in runs if item["run_id"] == run.run_id
    ]
    owners = {(entry["owner"], entry["team"], entry["label"]) for entry in entries}
    if owners - {(user["name"], user["team"], run.submission["label"])}:
        yield f"of {user['name']} has the owners {owners}"


def check_generations(run):
    """Each `resume` opens one generation, nothing else does, and a sealed one never changes."""
    resumes = run.list_changes("resume")
    answers, digests_by_generation = [], {}
    for event, report in run.list_reports():
        generation, is_sealed = report["statistics"]["generation"], report["status"] != "running"
        answers.append((event, (generation, is_sealed)))
        confirmed_count = sum(get_effect_time(item) < event["start_time"] for item in resumes)
        started_count = sum(item["start_time"] < event["time"] for item in resumes)
        # A late record of a faulty worker reopens the report too.
        if generation <= confirmed_count or (
            generation > started_count + 1 and run.trusted_time < 0
        ):
            yield f"{describe_event(event)} has the impossible generation {generation}"
        if is_sealed and "route" not in event:
            digest = digests_by_generation.setdefault(generation, event["output"])
            if digest != event["output"]:
                yield f"{describe_event(event)} has another report of generation {generation}"
    for event in list_regressions(answers, max):
        yield f"{describe_event(event)} returns to an earlier generation, or reopens a sealed one"


def check_stop_reasons(run):
    """A run stops early only on a permitted request since the last `resume`, and on `cancel`."""
    resumes, starts = run.list_changes("resume"), [run.submission, *run.list_changes("resume")]
    requests_by_reason = {
        None: [],
        "cancelled": run.list_changes("cancel"),
        "deadline": [event for event in starts if get_option(event, "deadline") is not None],
        "fail_fast": [event for event in starts if get_option(event, "fail-fast") is not None],
    }

    def is_in_force(request, answer, is_deadline):
        number, unit = re.fullmatch(r"(\d+)(m?s)", get_option(request, "deadline") or "0s").groups()
        delay_seconds = int(number) / (1000 if unit == "ms" else 1) if is_deadline else 0
        return request["start_time"] + delay_seconds < answer["time"] and not any(
            get_effect_time(request) < resume["start_time"]
            and get_effect_time(resume) < answer["start_time"]
            for resume in resumes
        )

    for event, report in run.list_reports():
        reason = report["stop_reason"]
        if report["status"] == "incomplete" and not any(
            is_in_force(request, event, reason == "deadline")
            for request in requests_by_reason[reason]
        ):
            yield f"{describe_event(event)} has the stop reason {reason}, which nobody requested"
        if (event["subcommand"], report["status"]) == ("cancel", "running") and not any(
            item["start_time"] < event["time"] and get_effect_time(item) > event["start_time"]
            for item in resumes
        ):
            yield f"still runs after {describe_event(event)}"


def check_verdicts(run):
    """`run` and `wait` exit with the verdict of a sealed report, and others with 0."""
    for event, report in run.list_reports(includes_untrusted=True):
        expected = 0
        if event["subcommand"] in ("run", "wait"):
            ignored_status = "known" if get_option(event, "fail-on") == "new" else ""
            has_bug = any(
                bug["baseline_status"] != ignored_status
                for program in report["programs"]
                for bug in program["bugs"] + program["sampled_bugs"]
            )
            codes_by_status = {"complete": int(has_bug), "incomplete": 1 if has_bug else 3}
            expected = codes_by_status.get(report["status"])
        if event["exit_code"] != expected:
            yield f"{describe_event(event)} exited with {event['exit_code']}; expected {expected}"


def check_errors(model):
    """Exit code 2 needs a cause in the command, and 4 a refusal or a recent fault."""
    for event in model.invocations:
        error, exit_code = event["error"], event["exit_code"]
        if exit_code == 2:
            is_explained = USAGE_ERROR_PATTERN.search(error) or any(
                _is_unknown_run(event, run_id) and get_earliest_deletion_time(run) < event["time"]
                for run_id, run in model.runs.items()
            )
        elif exit_code == 4:
            is_explained = REFUSAL_PATTERN.search(error) or any(
                fault["start_time"] < event["time"]
                and event["start_time"] < fault["time"] + RECOVERY_SECONDS
                for fault in model.events["fault_end"]
            )
        else:
            is_explained = exit_code in (*SUCCESS_EXIT_CODES, None)
        if not is_explained:
            yield f"{describe_event(event)} exited with {exit_code}: {error}"


def check_user_rights(model):
    """A removed user, who has no team, gets no answer, and only an administrator drains."""
    for event in model.invocations:
        user = model.users[event["user"]]
        is_forbidden = user["team"] is None or (
            event["subcommand"] == "drain" and not user["is_administrator"]
        )
        if is_forbidden and event["exit_code"] in SUCCESS_EXIT_CODES:
            yield f"{describe_event(event)} succeeded"


def check_submissions(model):
    """A submission creates at most one run, and none if it ends with a usage error."""
    for label, count in Counter(run.submission["label"] for run in model.runs.values()).items():
        if count > 1:
            yield f"the submission of {label} created {count} runs"
    for run in model.runs.values():
        is_detached = get_option(run.submission, "detach") is not None
        if run.submission["exit_code"] == 2 and is_detached:
            yield f"the submission of {run.run_id} exited with 2"


def check_disks(model):
    """P1, as in the fault harness: a majority has each acknowledged chunk until its deletion."""
    events = [*model.events["configuration"], *model.events["disks"]]
    events += [event for event in model.events["acknowledgement"] if event["run_id"] in model.runs]
    for run_id, run in model.runs.items():
        fields = {"run_id": run_id, "label": run_id, "time": run.submission["time"], "options": []}
        events += [fields | {"kind": "request", "suite": None}, fields | {"kind": "submission"}]
        events += [
            event | {"kind": "command", "has_started_run": False, "exit_code": 4 * is_unknown}
            for event in run.list_changes("delete")
            for is_unknown in [get_effect_time(event) == math.inf]
        ]
    yield from storage_checker.list_violations(events)


RUN_CHECKS = (
    check_existence,
    check_liveness,
    check_permissions,
    check_ownership,
    check_generations,
    check_stop_reasons,
    check_verdicts,
)
CLUSTER_CHECKS = (check_errors, check_user_rights, check_submissions, check_disks)
