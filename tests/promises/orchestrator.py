"""Changes attachments as a cloud's control software does: it repeats a request until it succeeds.

Each request goes through the `buddy` command or the HTTPS API, at random.
"""

import concurrent.futures
import json
import time

from api_client import Api, read_token
from harness import wait_until

RETRYABLE_STATUSES = (429, 503)


def run_in_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))


def repeat_command(testbed, *arguments, accepted_text=None):
    """Returns the JSON output. A repetition may instead fail with `accepted_text`."""
    errors = []
    deadline = time.monotonic() + 60
    while (result := testbed.cluster.run(*arguments, "--json", check=False)).returncode != 0:
        if errors and accepted_text and accepted_text in result.stderr:
            return None
        errors.append(result.stderr.strip())
        print(f"  repeating {' '.join(map(str, arguments))}: {errors[-1]}", flush=True)
        assert time.monotonic() < deadline, f"{arguments} has failed with {errors}"
        time.sleep(0.2)
    return json.loads(result.stdout)


def send_request(testbed, method, path, body=None, **query):
    """Returns the first response that the API does not document as retryable."""
    def send_once():
        api = Api(testbed.cluster)
        api.token = read_token(api.access["key_file"])
        response = api.send(method, path, body, **query)
        return response.status not in RETRYABLE_STATUSES and response

    return wait_until(send_once, f"{method} {path} has a final response")


def call_api(testbed, method, path, body=None, **query):
    response = send_request(testbed, method, path, body, **query)
    assert response.status < 300, (method, path, body, response.body)
    return response.body


def get_attachment_id(testbed, volume, name):
    attachments = call_api(testbed, "GET", f"/volumes/{volume}/attachments")["attachments"]
    (identifier,) = [entry["id"] for entry in attachments if entry["name"] == name]
    return identifier


def attach_volume(testbed, volume, name, gateway_name, transport, mode=None, **predecessors):
    """Returns the export name or the socket. `replace` or `migrate_from` names an attachment."""
    if testbed.random.random() < 0.5:
        result = repeat_command(
            testbed, "volume", "attach", volume, "--name", name, "--gateway", gateway_name,
            "--transport", transport, *[f"--{mode}"] * bool(mode),
            *(f"--{key.replace('_', '-')}={value}" for key, value in predecessors.items()))
    else:
        body = {key: get_attachment_id(testbed, volume, value)
                for key, value in predecessors.items()}
        body |= {"volume_id": call_api(testbed, "GET", f"/volumes/{volume}")["id"],
                 "gateway": gateway_name, "transport": transport, "mode": mode or "exclusive"}
        path = f"/volumes/{volume}/attachments/{name}"
        result, repetition = (call_api(testbed, "PUT", path, body) for _ in range(2))
        assert result == repetition, f"a repeated PUT returned {repetition}, expected {result}"
    return result["socket" if transport == "vhost-user" else "export"]


def detach_volume(testbed, volume, name, is_successor=False):
    if testbed.random.random() < 0.5:
        repeat_command(testbed, "volume", "detach", volume, name,
                       *["--if-successor"] * is_successor, accepted_text="not_found")
    else:
        call_api(testbed, "DELETE", f"/volumes/{volume}/attachments/{name}",
                 id=get_attachment_id(testbed, volume, name),
                 if_successor=json.dumps(is_successor))


def fence_gateway(testbed, gateway_name):
    if testbed.random.random() < 0.5:
        repeat_command(testbed, "volume", "fence", "--gateway", gateway_name)
    else:
        call_api(testbed, "POST", f"/gateways/{gateway_name}/fence")
