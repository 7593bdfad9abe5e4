"""A client of Buddy's HTTPS API."""

import base64
import http.client
import json
import random
import ssl
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Optional
from urllib.parse import quote, urlencode, urlsplit

Json = dict[str, Any]

RETRYABLE_CODES = ("unavailable", "too_many_requests")
CONNECT_TIMEOUT_SECONDS = 10  # Includes the TLS handshake.
RESPONSE_TIMEOUT_SECONDS = 45  # The API answers within about 30 s.
FIRST_RETRY_DELAY_SECONDS = 0.1
MAX_RETRY_DELAY_SECONDS = 2.0


class ApiError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class ApiClient:
    """Repeats each request, at each of `urls` in turn, for up to `timeout_seconds`."""

    def __init__(self, urls: Sequence[str], key_file: str, ca_file: Optional[str],
                 timeout_seconds: float) -> None:
        if not urls or any(urlsplit(url).scheme != "https" for url in urls):
            raise ValueError(f"the API's URLs are {list(urls)}, expected https://HOST:PORT")
        self.timeout_seconds = timeout_seconds
        self._urls = list(urls)
        self._first_url_index = 0  # Where the next call starts.
        self._key_path = Path(key_file)
        self._tls = ssl.create_default_context(cafile=ca_file)

    def call(self, method: str, path: Sequence[str], body: Optional[Json] = None,
             **query: object) -> Json:
        """`path` holds the segments after /v1."""
        target = "/v1/" + "/".join(quote(segment, safe="") for segment in path)
        if query:
            target += "?" + urlencode(query)
        deadline = time.monotonic() + self.timeout_seconds
        delay_seconds = FIRST_RETRY_DELAY_SECONDS
        untrusted_urls = set()
        url_index = self._first_url_index
        while True:
            try:
                return self._send(self._urls[url_index], method, target, body)
            except ApiError as error:
                if error.code == "untrusted_certificate":
                    untrusted_urls.add(self._urls[url_index])
                elif error.code not in RETRYABLE_CODES:
                    raise
                next_index = (url_index + 1) % len(self._urls)
                if self._first_url_index == url_index:
                    self._first_url_index = next_index
                url_index = next_index
                if time.monotonic() >= deadline or untrusted_urls == set(self._urls):
                    raise
            time.sleep(random.uniform(delay_seconds / 2, delay_seconds))
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def _send(self, url: str, method: str, target: str, body: Optional[Json]) -> Json:
        # Reading the file each time picks up `buddy key rotate`.
        token = base64.b64encode(self._key_path.read_bytes()).decode()
        connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=self._tls,
                                                 timeout=CONNECT_TIMEOUT_SECONDS)
        try:
            connection.connect()
            connection.sock.settimeout(RESPONSE_TIMEOUT_SECONDS)
            connection.request(method, target, None if body is None else json.dumps(body),
                               {"Authorization": f"Bearer {token}",
                                "Content-Type": "application/json"})
            response = connection.getresponse()
            content: Json = {} if response.status == 204 else json.loads(response.read())
        except ssl.SSLCertVerificationError as error:
            raise ApiError("untrusted_certificate", f"{url}: {error}") from error
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            raise ApiError("unavailable", f"{url}: {error}") from error
        finally:
            connection.close()
        if response.status >= 400:
            raise ApiError(content["error"]["code"], content["error"]["message"])
        return content
