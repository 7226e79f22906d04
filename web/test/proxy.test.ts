import assert from "node:assert/strict";
import { test } from "node:test";
import { isDirect } from "../src/client/proxy.ts";

test("NO_PROXY takes names, ports and ranges, and passes over what it cannot read", () => {
  process.env.no_proxy =
    "a/b,10.0.0.0/99,one.example:7443,two.example:80,198.51.100.0/24,[2001:db8::1]:7443,fd00::/8,192.0/16";
  for (const host of ["one.example", "a.one.example", "198.51.100.7", "2001:db8::1", "fd12::3"]) {
    assert.ok(isDirect(host, 7443), host);
  }
  for (const host of ["two.example", "198.51.101.7", "2001:db8::2", "10.0.0.0", "192.0.2.1"]) {
    assert.ok(!isDirect(host, 7443), host);
  }
});
