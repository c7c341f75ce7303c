# One view for the dashboard and the HTML report

## Rendering

| Option | Assessment |
|---|---|
| HTML templates in C++ | Every interpolation is a chance to forget escaping, and live updates need a second code path. |
| JSON, and a script that builds DOM nodes | One escape (`<` in the embedded JSON); strings only ever become text nodes. Chosen. |

The report embeds the JSON that the dashboard polls. The sentences that qualify a verdict come from
`report/description.cpp` for every format. The replay command contains the run ID, so it is absent
from the plain JSON report, which must be equal for two complete runs.

## Authentication

Mutual TLS alone would make each user import a certificate into a browser before seeing anything, and
one machine has no certificates at all. An open loopback port would expose runs to other local users.
So loopback needs a random token, and any other address needs mutual TLS with the client role. The
token is not put in a cookie, because browsers send a cookie to every port of a host.

## Throughput chart

The first version plotted the difference between consecutive one-second samples. That looked right
on synthetic data. On a real run with 2 cores it showed spikes of 65,000 schedules/s between zeros,
at a true rate near 8,000, because each core stores a chunk about every 8 s. It now plots a 16 s
moving average.

## Scale

With synthetic data (`build/tests/synthetic_reports TEXT serve`), headless Chromium shows a run of 50
programs, or 1,000 workers, within 0.2 to 0.6 s of navigation, on 2 shared AMD EPYC cores.
