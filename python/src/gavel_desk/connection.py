"""Calls to the desk's API, and what each failure says about the bids."""

import hmac
import secrets
import socket
import time
from typing import Any
from urllib.parse import urlsplit

import httpx

from .errors import BadInput, Declined, DeskError, Overtaken, Unavailable, Unconfirmed

# With these the desk says that it changed nothing. After any other failure that is not known.
_DECLINED = {400: BadInput, 401: Declined, 403: Declined, 409: Declined, 413: BadInput, 503: Unavailable}


class Connection:
    def __init__(self, address: str, timeout: float) -> None:
        url = urlsplit(address.strip())
        # The calls carry amounts in the clear, so they must never leave the machine, by a proxy either.
        if url.scheme != "http" or url.hostname != "127.0.0.1" or not url.fragment:
            raise BadInput("give the whole address that 'gavel desk' printed: http://127.0.0.1:PORT/#TOKEN")
        self._timeout = timeout
        self._api = f"http://{url.netloc}/api/"
        self._token = url.fragment

    def get(self, path: str, within: float = float("inf")) -> Any:
        return self._call("GET", path, None, min(within, self._timeout), Unavailable, DeskError)

    def post(self, path: str, body: object) -> Any:
        return self._call("POST", path, body, self._timeout, Unconfirmed, Unconfirmed)

    def _call(
        self,
        method: str,
        path: str,
        body: object,
        timeout: float,
        if_silent: type[DeskError],
        if_broken: type[DeskError],
    ) -> Any:
        try:
            reply = self._send(method, path, body, timeout)
        except httpx.ConnectError as error:
            raise Declined("the desk is not running: start 'gavel desk', and use the address that it prints") from error
        except httpx.HTTPError as error:
            raise if_silent(f"the desk gave no answer: {error}") from error
        try:
            answer = reply.json()
        except ValueError as error:
            raise if_broken(f"the answer, with status {reply.status_code}, is not a desk's of this version") from error
        if reply.status_code == httpx.codes.OK:
            return answer
        if answer.get("overtaken"):
            raise Overtaken(answer["detail"])
        remedy = f"\nIf you mean it, pass allow={answer['slips']}" if answer.get("slips") else ""
        raise _DECLINED.get(reply.status_code, if_broken)(answer["detail"] + remedy)

    def _send(self, method: str, path: str, body: object, timeout: float) -> httpx.Response:
        """Any user can take the port of a desk that has stopped, so each call's connection must first prove itself."""
        began_ns = time.time_ns()
        # There is no TLS, and loading the roots to verify it would take longer than the call.
        with httpx.Client(base_url=self._api, timeout=timeout, trust_env=False, verify=False) as http:
            challenge = secrets.token_hex(16)
            proof = hmac.new(self._token.encode(), challenge.encode(), "sha256").hexdigest()
            user = self._token.rpartition("~")[0]
            asked = {"challenge": challenge} | ({"user": user} if user else {})
            shown = http.get("proof", params=asked, extensions={"trace": _send_at_once})
            if proof not in shown.text:
                raise Declined(
                    "no desk has this address. Use the one that 'gavel desk' printed: it is new at every start,"
                    " and ends if its user is removed"
                )
            headers = {"authorization": f"Bearer {self._token}"}
            if desk_ns := shown.headers.get("gavel-time"):
                # By the desk's clock, so that it can tell a call that was held up, whatever this machine's clock says.
                headers["gavel-given"] = str(int(desk_ns) - (time.time_ns() - began_ns))
            return http.request(method, path, json=body, headers=headers, extensions={"trace": _refuse_to_connect})


def _send_at_once(event: str, info: dict[str, Any]) -> None:
    """Older releases of httpx leave Nagle's algorithm on, which holds a request's body back for 40 ms."""
    if event == "connection.connect_tcp.complete":
        info["return_value"].get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


def _refuse_to_connect(event: str, _: object) -> None:
    if event == "connection.connect_tcp.started":
        raise httpx.ConnectError("the desk has hung up")
