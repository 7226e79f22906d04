// Entries, receipts and results, written from docs/wire-format.md.
'use strict';
const crypto = require('node:crypto');
const S = require('libsodium-wrappers-sumo');
const { int, long, text, list, hex, unhex, H, decode, merkleRoot, pathLeads } = require('./wire');

const REASONS = `unknown_auction unknown_lot unknown_account wrong_shard bad_signature bad_proof insufficient_funds too_many_bids closed cancelled
  busy no_quorum not_ready overtaken outdated_entry old_auction key_revoked account_suspended no_room lot_withdrawn new1 new2 new3`.split(/\s+/);
const STANDINGS = 'funded bad_signature unfunded withdrawn applied void revoked suspended incomplete lot_withdrawn'.split(' ');
const STATUSES = 'bad_signature unfunded withdrawn applied void unopenable over_deposit won lost revoked suspended incomplete lot_withdrawn'.split(' ');
/** Stamps are kept as nanoseconds after this, so that they fit a number. */
const BASE_MS = Math.floor(Date.now() / 864e5) * 864e5;
const must = (ok, what) => { if (!ok) throw new Error(what); };
const B = (x) => Buffer.from(x);
const scalar = (b) => B(S.crypto_core_ristretto255_scalar_reduce(Buffer.concat([b], 64)));
const mul = (s, p) => B(S.crypto_scalarmult_ristretto255(s, p));
const base = (s) => B(S.crypto_scalarmult_ristretto255_base(s));
const xor = (a, b) => B(a).map((x, i) => x ^ b[i]);
const L = 2n ** 252n + 27742317777372353535851937790883648493n;
const big = (b) => BigInt(`0x${hex(B(b).reverse())}`);
const small = (n) => unhex((((n % L) + L) % L).toString(16).padStart(64, '0')).reverse();
/** The value at zero of the polynomial through [validator, scalar] pairs. */
const interpolate = (points) => small(points.reduce((sum, [j, y]) => sum + points.reduce((t, [m]) =>
  (m === j ? t : t * BigInt(m) * big(S.crypto_core_ristretto255_scalar_invert(small(BigInt(m - j)))) % L), big(y)), 0n));

const digest = (r) => r.digest(), money = (r) => r.money(), slot = (r) => hex(r.digest()), i32 = (r) => r.int();
const stamp = (r) => Number(r.long() - BigInt(BASE_MS) * 1000000n);
const path = (r) => ({ index: r.int(), count: r.int(), siblings: r.list(digest) });
const certificate = (r) => r.kept(() => ({ cohorts: r.list(() => ({ boots: r.list(i32), signers: r.list(() => ({ validator: r.int(), timeNs: r.long(), signature: r.raw(64) })) })) }));
const header = (r) => r.kept(() => ({ auction: r.digest(), shard: r.int(), owner: r.int(), boot: r.int(), number: r.int(), first: r.int(), count: r.int(),
  root: r.digest(), previous: { certified: r.digest(), root: r.digest(), stamp: stamp(r) } }));
/** [stamp, shard, owner, boot, batch, index, member] */
const rank = (r) => { const head = [stamp(r), r.int(), r.int(), r.int(), r.int()], member = r.plus(i32); return [...head, r.int(), member ?? 0]; };
const answer = (r) => r.choice([undefined, () => ({ type: 'acknowledged', certificate: r.int(), path: path(r) }),
  () => ({ type: r.choice(REASONS), retryAfterMs: r.int() }), () => ({ type: 'pending' })])();
const lotResult = (r) => r.kept(() => ({ lot: r.text(), withdrawn: !!r.plus(() => r.bool()), reserve: r.optional(money), rows: r.int(),
  cleared: r.plus(() => ({ asked: r.money(), sold: r.int(), price: r.optional(money), margin: r.list(i32) })),
  winner: r.optional(() => ({ slot: slot(r), account: r.text(), amount: r.money(), rank: rank(r) })) }));
const row = (r) => r.kept(() => ({ slot: slot(r), account: r.text(), deposit: r.money(), rank: rank(r), set: r.plus(() => ({ rank: rank(r), commit: r.optional(slot) })),
  replaces: r.optional(slot), standing: r.choice(STANDINGS) }));
const provedPage = (r) => ({ page: r.kept(() => ({ shard: r.int(), lot: r.int(), number: r.int(), lotRows: r.int(), bulletin: r.plus(() => [r.int(), r.counted()]), rows: r.list(row) })),
  salt: r.plus(() => ({ secrets: r.list(digest), leaves: r.optional(() => r.counted()) })),
  amounts: r.counted(), verdicts: r.plus(() => r.counted()), path: path(r) });
const provedLot = (r) => [r.digest(), r.list(digest), r.digest(), certificate(r), lotResult(r), path(r)];

function keyOf(name, seed = crypto.randomBytes(32)) {
  const pair = S.crypto_sign_seed_keypair(seed);
  return { name, seed, key: B(pair.publicKey), sign: (m) => B(S.crypto_sign_detached(m, pair.privateKey)) };
}
const slotOf = (auction, shard, b) => H('slot', auction, int(shard), b.subarray(0, 160));
const wellSigned = (s, b) => { try { return S.crypto_sign_verify_detached(b.subarray(312), H('entry-signature', s, b.subarray(160, 312)), b.subarray(16, 48)); } catch { return false; } };
const bidKey = (auction, b, K) => H('bid-key', auction, b.subarray(0, 128), K).subarray(0, 16);
const bodyMask = (key, b) => H('body-mask', key, b.subarray(96, 100));

function saltedLeaf(page, { secrets, leaves }, amounts, verdicts) {
  const part = (b, size, i) => b.subarray(size * i, size * (i + 1)), all = (f) => Array.from({ length: 64 }, (_, i) => f(i));
  const leaf = (salt, i) => (page.rows[i] ? H('salted-row', salt, int(page.lot), page.rows[i].encoded, part(amounts, 8, i), part(verdicts, 9, i)) : salt);
  if (leaves) { must(page.rows.every((_, i) => leaves.includes(leaf(secrets[i], i))), 'a false extract'); return H('salted-page', leaves); }
  const stream = crypto.createCipheriv('aes-256-ctr', H('page-seed', secrets[0], int(page.lot), int(page.number), int(page.lotRows)), Buffer.alloc(16)).update(Buffer.alloc(2048));
  return H('salted-page', ...all((i) => leaf(part(stream, 32, i), i)).sort((p, q) => p[0] - q[0]));
}

class Protocol {
  constructor({ roster, key, id }) {
    Object.assign(this, { members: roster.members, n: roster.members.length, q: roster.threshold, shards: roster.shards, first: roster.accountsFrom ?? 0, Y: unhex(key.key), id: unhex(id), verified: new Set() });
    this.Gbar = S.crypto_core_ristretto255_from_hash(Buffer.concat([H('tdh2-generator', int(0)), H('tdh2-generator', int(1))]));
  }

  shardOf(name) { return this.first + Number(H('shard', text(name)).readBigUInt64BE() % BigInt(this.shards - this.first)); }
  pass(who) { const t = long(BigInt(Date.now()) * 1000000n); return { authorization: `Gavel ${hex(Buffer.concat([who.key, t, who.sign(H('pass', this.id, t))]))}` }; }

  /** `link` is {position, key}. `spoil` is signature, proof or content. Every entry is write-only. */
  entry(auction, from, v) {
    const { kind = 1, lot = 0, index = 0, revision = 0, deposit = 0, tag, line = 0, amount = 0, quantity = 0, slots, link, spoil, sweeps, seen, successor, mark = 0 } = v;
    const b = Buffer.alloc(376), shard = this.shardOf(from.name);
    b[0] = 3; b[1] = kind + (sweeps ? 16 : successor ? 96 : seen ? 32 : 0); b.writeUInt16BE(lot, 2); b.writeInt32BE(index, 4); b.set(long(revision), 8); b.set(from.key, 16); b.set(long(deposit), 48);
    if (tag || seen) b.set(tag ?? long(seen), 56);
    if (slots) b.set(H('set-slots', ...slots.map(unhex)), 64);
    else if (line) { b.writeInt32BE(line, 76); b.set(crypto.randomBytes(8), 80); b[95] = mark; }
    const [r, s] = [0, 1].map(() => scalar(crypto.randomBytes(64)));
    let key;
    if (kind !== 2) {
      b.set(base(r), 96);
      key = bidKey(auction, b, mul(r, this.Y));
      const message = Buffer.concat([long(amount), long(quantity)], 32);
      if (spoil === 'content') message[31] = 1;
      b.set(xor(message, bodyMask(key, b)), 128);
    }
    const at = slotOf(auction, shard, b);
    if (kind !== 2) {
      const proof = [mul(r, this.Gbar), base(s), mul(s, this.Gbar)];
      const e = scalar(H('tdh2-challenge', this.Y, H('label-bid', at), b.subarray(96, 128), ...proof, b.subarray(128, 160)));
      b.set(Buffer.concat([...proof, small(big(s) + big(e) * big(r) + (spoil === 'proof' ? 1n : 0n))]), 160);
    }
    if (link && key) { const p = unhex(link.position); b.set(p, 288); b.set(xor(link.key, H('link-mask', key, p)), 296); }
    b.set(from.sign(H('entry-signature', at, b.subarray(160, 312))), 312);
    if (spoil === 'signature') b[350] ^= 1;
    return { bytes: b, slot: hex(at), shard, key, account: from.name, kind, lot, amount, quantity, spoil };
  }

  checkCertificate({ cohorts, encoded }, shard, statement) {
    const name = `${shard}/${hex(statement)}/${crypto.hash('sha256', encoded)}`;
    if (this.verified.has(name)) return;
    const votes = cohorts.flatMap((c) => c.signers.map((s) => ({ ...s, boots: c.boots })));
    must(votes.length === this.q && new Set(votes.map((v) => v.validator)).size === this.q, 'not q distinct votes');
    for (const vote of votes) {
      const at = vote.validator - 1;
      must(vote.boots.length === this.n && votes.every((other) => other.boots[at] <= vote.boots[at]), 'a vote from an earlier boot');
      const signed = H('vote', this.id, int(shard), statement, int(vote.validator), long(vote.timeNs), list(vote.boots.map(int)));
      must(S.crypto_sign_verify_detached(vote.signature, signed, unhex(this.members[at].identity)), 'a bad vote');
    }
    this.verified.add(name);
  }

  readAnswers(body, auction, entries) {
    const reply = decode(body, (r) => ({ certificates: r.list(() => [header(r), certificate(r)]), answers: r.list(answer) }));
    must(reply.answers.length === entries.length, 'not one answer for each entry');
    return reply.answers.map((a, i) => {
      if (a.type !== 'acknowledged') return a;
      const [h, c] = reply.certificates[a.certificate];
      must(h.auction.equals(auction) && h.shard === entries[i].shard, 'a receipt for another auction or shard');
      if (!pathLeads(H('entry', entries[i].bytes), a.path, h.previous.root)) return { type: 'receipt_for_other_bytes' };
      this.checkCertificate(c, h.shard, H('batch', h.encoded));
      return { type: a.type, rank: [h.previous.stamp, h.shard, h.owner, h.boot, h.number - 1, a.path.index, 0], position: position(h.owner, h.boot, h.first - a.path.count + a.path.index) };
    });
  }

  readResult(body, auction) {
    const x = decode(body, (r) => ({ auction: r.digest(), revealed: r.list(digest), lots: r.list(lotResult), certificate: certificate(r) }));
    must(x.auction.equals(auction), 'a result of another auction');
    const statement = H('result', auction, list(x.revealed), merkleRoot(x.lots.map((l) => H('lot-result', l.encoded))));
    this.checkCertificate(x.certificate, 0, statement);
    return { revealed: x.revealed.map(hex), lots: x.lots.map(({ encoded, ...l }) => l), statement: hex(statement) };
  }

  rowsOf({ page, salt, amounts, verdicts, path: proof }, result) {
    must(pathLeads(salt ? saltedLeaf(page, salt, amounts, verdicts ?? Buffer.alloc(0)) : H('page', H('page-rows', page.encoded), amounts, verdicts ?? Buffer.alloc(0)), proof, unhex(result.revealed[page.shard])), 'a page with a bad path');
    const v = verdicts?.length ? decode(verdicts, (r) => page.rows.map(() => ({ quantity: r.int(), filled: r.int(), status: r.choice(STATUSES) }))) : [];
    return page.rows.map(({ encoded, ...r }, i) => {
      const cents = Number(amounts.readBigInt64BE(8 * i));
      const status = result.lots[page.lot].winner?.slot === r.slot ? 'won' : v[i]?.status
        ?? (r.standing !== 'funded' ? r.standing : cents < 0 ? 'unopenable' : cents > r.deposit ? 'over_deposit' : 'lost');
      return { ...r, ...v[i], lot: page.lot, amount: cents < 0 ? null : cents, status };
    });
  }

  readPages(body, result) {
    const x = decode(body, (r) => ({ pages: r.list(provedPage), next: r.optional(() => ({ lot: r.int(), page: r.int() })) }));
    return { rows: x.pages.flatMap((p) => this.rowsOf(p, result)), next: x.next };
  }

  readBulletin(body, result) {
    const [p] = decode(body, (r) => [r.list(provedPage), r.optional(() => r.raw(8))])[0];
    this.rowsOf(p, result);
    const [winners, bytes] = decode(p.page.bulletin[1], (r) => [r.list(() => r.text()), r.counted()]), numbers = [];
    let value = 0, scale = 1;
    for (const b of bytes) { value += (b & 127) * scale; scale *= 128; if (b < 128) { numbers.push(value); [value, scale] = [0, 1]; } }
    return { winners, numbers };
  }

  readFates(body, result, slots) {
    return decode(body, (r) => r.list(() => r.choice([undefined, () => (provedLot(r), provedPage(r)), () => 'excluded', () => 'unknown', () => (r.int(), 'included')])()))
      .map((f, i) => (typeof f === 'string' ? f : this.rowsOf(f, result).some((r) => r.slot === slots[i] || r.set?.commit === slots[i]) ? 'included' : 'false_proof'));
  }

  question(auction, who, validator) {
    return Buffer.concat([who.key, int(validator), Buffer.of(0, 0), long(1), int(32), Buffer.alloc(32, 255), int(0), who.sign(H('entry-question', this.id, auction, int(validator)))]);
  }

  readOwn(body) {
    return split(decode(body, (r) => { const x = [r.long(), r.bool(), r.digest(), r.list(digest), r.bool(), r.counted(), r.counted()]; r.at = r.bytes.length; return x[6]; }));
  }
}
const split = (b) => Array.from({ length: b.length / 376 }, (_, i) => b.subarray(376 * i, 376 * i + 376));
const position = (owner, boot, place) => hex(Buffer.concat([Buffer.of(owner), int(boot).subarray(1), int(place)]));

module.exports = { ready: S.ready, Protocol, BASE_MS, keyOf, slotOf, wellSigned, bidKey, bodyMask, split, position, scalar, mul, base, xor, big, small, interpolate };
