"""Records each command with its user, arguments, times, exit code and whole output."""

import gzip
import subprocess
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

from faults.listings import compute_digest

EXIT_CODES_BY_HTTP_STATUS = {200: 0, 400: 2, 404: 2, 503: 4}


class OutputStore:
    """A directory of compressed texts, each named by its digest."""

    def __init__(self, directory):
        self._directory = directory
        directory.mkdir(exist_ok=True)

    def add_text(self, text):
        digest = compute_digest(text)
        if not (self._directory / digest).exists():
            with tempfile.NamedTemporaryFile(dir=self._directory, delete=False) as file:
                file.write(gzip.compress(text.encode(), compresslevel=1))
            Path(file.name).replace(self._directory / digest)
        return digest

    def read_text(self, digest):
        return gzip.decompress((self._directory / digest).read_bytes()).decode()


class Recorder:
    """The commands of one user. Each method returns a CompletedProcess."""

    def __init__(self, user_name, client, history, outputs):
        self.user_name = user_name
        self.client = client
        self.history = history
        self._outputs = outputs

    def run_command(self, subcommand, run_id=None, *options, timeout=None, **fields):
        """Kills the command after `timeout` seconds; its return code is then None.

        `fields` are added to the event.
        """
        start_time = time.time()
        arguments = options if run_id is None else (run_id, *options)
        limit = {} if timeout is None else {"timeout": timeout}
        try:
            result = self.client.run_command(subcommand, *arguments, **limit)
        except subprocess.TimeoutExpired:
            if timeout is None:
                raise
            result = subprocess.CompletedProcess(arguments, None, "", "")
        return self._record_result(result, start_time, subcommand, run_id, options, **fields)

    def query_dashboard(self, dashboard_url, route, subcommand, run_id=None, **parameters):
        """Records the request as the `subcommand` whose JSON output `route` has."""
        address, _, token = dashboard_url.partition("/?token=")
        query = urllib.parse.urlencode({"token": token, "run": run_id or "", **parameters})
        start_time = time.time()
        try:
            response = urllib.request.urlopen(f"{address}{route}?{query}")
        except urllib.error.HTTPError as error:
            response = error
        with response:
            body = response.read().decode()
        exit_code = EXIT_CODES_BY_HTTP_STATUS.get(response.status, response.status)
        result = subprocess.CompletedProcess(
            (), exit_code, *(("", body) if exit_code else (body, ""))
        )
        options = ["--format=json", *(f"--{key}={value}" for key, value in parameters.items())]
        return self._record_result(result, start_time, subcommand, run_id, options, route=route)

    def _record_result(self, result, start_time, subcommand, run_id, options, **fields):
        end_time = time.time()
        self.history.record_event(
            "invocation",
            user=self.user_name,
            subcommand=subcommand,
            run_id=run_id,
            options=list(map(str, options)),
            start_time=start_time,
            time=end_time,
            exit_code=result.returncode,
            error=result.stderr[-1000:],
            output=self._outputs.add_text(result.stdout),
            **fields,
        )
        return result
