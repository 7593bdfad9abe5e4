"""An HTTPS proxy for the API that sends each request twice, as if the first response were lost."""

import contextlib
import http.server
import json
import ssl
import threading
from urllib.parse import urlsplit

from api_client import Api, validate_response


class DuplicatingHandler(http.server.BaseHTTPRequestHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.before_request(self.command, self.path)
        responses = []
        for _ in range(2):
            with contextlib.closing(self.server.api.connect()) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                responses.append((response.status, response.read()))
        self.server.exchanges.append((self.command, urlsplit(self.path).path, responses))
        status, content = self.server.replace_response(self.command, self.path) or responses[-1]
        self.send_response(status)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_PATCH = do_DELETE = forward_request

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def run_duplicating_proxy(cluster):
    """Afterwards, it validates the responses, and that no repetition has failed.

    The yielded proxy has `url`, and two hooks that take a request's method and target:
    `before_request`, and `replace_response`, which can return another status and body.
    """
    api = Api(cluster)
    host = urlsplit(api.access["url"]).hostname
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(next(cluster.directory.glob("config/api/*.pem")))
    with http.server.ThreadingHTTPServer((host, 0), DuplicatingHandler) as server:
        server.api, server.exchanges = api, []
        server.url = f"https://{host}:{server.server_port}"
        server.before_request = server.replace_response = lambda *_: None
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server
        finally:
            server.shutdown()
    assert server.exchanges
    for method, path, responses in server.exchanges:
        for status, content in responses:
            validate_response(method, path, status, json.loads(content) if content else None)
        (first_status, _), (second_status, _) = responses
        assert method == "GET" or first_status >= 400 or second_status in (200, 204, 503), (
            method, path, responses)
