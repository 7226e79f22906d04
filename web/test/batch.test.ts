import assert from "node:assert/strict";
import { test } from "node:test";
import { randomBytes } from "@noble/hashes/utils.js";
import { batch as alone } from "../src/client/batch.ts";
import { batch } from "../src/client/batch-node.ts";
import { scalar } from "../src/client/envelope.ts";
import { sodium } from "../src/client/sodium.ts";

const ROWS = 3_001;

test("threads give each row's own result, in order", () => {
  const scalars = Array.from({ length: ROWS }, () => scalar(randomBytes(64)));
  const point = sodium.crypto_core_ristretto255_random();
  assert.deepEqual(
    batch("crypto_scalarmult_ristretto255", scalars, point),
    alone("crypto_scalarmult_ristretto255", scalars, point),
  );
});

test("threads find the one forgery", () => {
  const { publicKey, privateKey } = sodium.crypto_sign_keypair();
  const digests = Array.from({ length: ROWS }, () => randomBytes(32));
  const signatures = batch("crypto_sign_detached", digests, privateKey).with(2_000, new Uint8Array(64));
  const verdicts = batch("crypto_sign_verify_detached", signatures, digests, publicKey);
  assert.deepEqual(
    verdicts.flatMap(([good], at) => (good ? [] : at)),
    [2_000],
  );
});

test("a row that fails in a thread throws in the caller", () => {
  const scalars = Array.from({ length: ROWS }, () => scalar(randomBytes(64))).with(2_000, new Uint8Array(32));
  assert.throws(() => batch("crypto_scalarmult_ristretto255_base", scalars));
});
