/** `handovers/` has a real cluster's file, the blocks that ended its log and its successor's, and a handover that it refused. */
import assert from "node:assert/strict";
import { copyFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { HandoverProof, verifyHandover } from "../src/client/handover.ts";
import { Cluster, decode, type Member, type Transport } from "../src/client/index.ts";
import { connect } from "../src/client/node.ts";

const saved = (name: string) => join(import.meta.dirname, "handovers", name);
const proofOf = (id: string) => new Uint8Array(readFileSync(saved(`${id}.handover`)));
const after = (from: Cluster, proof = proofOf(from.id)) => verifyHandover(from, decode(HandoverProof, proof));

const first = new Cluster(readFileSync(saved("cluster.json"), "utf8"));
const second = after(first);
const third = after(second);

function folderWithTheFirstFile(context: TestContext): string {
  const folder = mkdtempSync(join(tmpdir(), "gavel-"));
  context.after(() => rmSync(folder, { recursive: true }));
  copyFileSync(saved("cluster.json"), join(folder, "cluster.json"));
  return folder;
}

/** Validators that give their cluster's proof, or say that there is none. */
function answering(proofs: Map<Cluster, Uint8Array>): (member: Member) => Transport {
  return (member) => async () => {
    const proof = [...proofs].find(([{ members }]) => members.some(({ tlsPin }) => tlsPin === member.tlsPin))?.[1];
    return { status: 200, body: proof ? Uint8Array.of(1, ...proof) : Uint8Array.of(0) };
  };
}

test("a client follows two handovers, says so, and then needs no old validator", async (context) => {
  const folder = folderWithTheFirstFile(context);
  const running = answering(new Map([first, second].map((cluster) => [cluster, proofOf(cluster.id)])));
  const gone = () => () => Promise.reject(new Error("stopped"));
  for (const transport of [running, gone]) {
    const told: string[] = [];
    const { cluster } = await connect(join(folder, "cluster.json"), (sentence) => told.push(sentence), transport);
    assert.deepEqual(cluster, third);
    assert.match(told.join(), new RegExp(`to cluster ${second.id}.*to cluster ${third.id}`));
  }
  assert.deepEqual(new Uint8Array(readFileSync(join(folder, `${first.id}.handover`))), proofOf(first.id));
});

test("validators cannot lead a client on with a refused handover, or another cluster's", async (context) => {
  const file = join(folderWithTheFirstFile(context), "cluster.json");
  for (const proof of [proofOf("refused"), proofOf(second.id)]) {
    const told: string[] = [];
    const { cluster } = await connect(file, (sentence) => told.push(sentence), answering(new Map([[first, proof]])));
    assert.equal(cluster.id, first.id);
    assert.deepEqual(told, [
      `Cluster ${first.id} does not say whether it has handed over, so it is taken to be current.`,
    ]);
  }
});

test("a root that has replaced the roster's key can hand over", () => {
  const from = new Cluster(readFileSync(saved("by-root/cluster.json"), "utf8"));
  const proof = decode(HandoverProof, proofOf(`by-root/${from.id}`));
  assert.ok(proof.body[0]?.signers);
  assert.notEqual(verifyHandover(from, proof).id, from.id);
});

test("no byte of a proof can be changed, and so no address", () => {
  const proof = proofOf(first.id);
  for (const [at, byte] of proof.entries()) {
    assert.throws(() => after(first, proof.with(at, byte ^ 1)), `byte ${at}`);
  }
});
