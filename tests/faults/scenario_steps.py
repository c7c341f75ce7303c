"""Steps that the scenarios of several files share."""

from support.background_run import wait_until


def finish_run(harness, suite_path):
    """Returns the ID of a new run, once its report equals the reference."""
    run_id = wait_until(lambda: harness.client.submit_run(suite_path))
    wait_until(lambda: harness.client.record_final_report(run_id))
    return run_id


def write_small_suite(harness):
    suite_path = harness.write_suite("small", [(2, 2)])
    harness.record_reference(suite_path)
    return suite_path
