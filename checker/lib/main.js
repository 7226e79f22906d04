'use strict';
const fs = require('node:fs');
const os = require('node:os');
const path = require('node:path');
const { Cluster } = require('./cluster');
const { day, makeDesks } = require('./day');
const { check } = require('./check');
const { group, forget } = require('./model');
const AFTERWARDS = require('./afterwards');
const doctor = require('./doctor');

const PLAN = ['4x2:smuggle,wipe,split,flap,killafter', '7x1:kill,equivocate,pause', 'secrecy:calm,split'];
const say = (line) => console.log(`${new Date().toISOString().slice(11, 19)} ${line}`);
let failed = false, doctored = false, cluster;

function judge(name, text) {
  const rec = JSON.parse(text), { problems, counts, resultsMs } = check(rec);
  say(`${problems.length ? 'BROKEN' : 'held'} ${name} resultsMs=${resultsMs} clockStepMs=${rec.clockStepMs} ${JSON.stringify(counts)}`);
  for (const [promise, ps] of group(problems, (p) => p[0])) for (const [, what] of ps.slice(0, 4)) say(`  ${promise} (${ps.length}): ${what.slice(0, 600)}`);
  failed ||= problems.length > 0;
  // Some promises are not judged on a day with liars.
  if (!problems.length && !doctored && !rec.faulty.length) {
    const { caught, missed, inapplicable } = doctored = doctor(text);
    say(`doctored records: ${caught.length} caught, missed [${missed}], not applicable [${inapplicable}]`);
    failed ||= missed.length > 0;
  }
  forget();
  return !problems.length;
}

async function main([build, ...plan]) {
  await require('./protocol').ready;
  if (build.endsWith('.json')) return judge(build, fs.readFileSync(build, 'utf8'));
  const source = [build, `${build}/target/gavel`, `${path.dirname(build)}/target/gavel`, `${path.dirname(build)}/..`].find((d) => fs.existsSync(`${d}/libexec`));
  const top = fs.mkdtempSync(path.join(os.tmpdir(), 'check-')), home = `${top}/build`;
  fs.cpSync(source, home, { recursive: true });
  for (const [i, part] of (plan.length ? plan : PLAN).entries()) {
    const [size, faults] = part.split(':'), tapped = size.startsWith('secrecy'), [n, shards] = (size.replace('secrecy', '') || '4x2').split('x').map(Number);
    const c = cluster = new Cluster(home, `${top}/${i}`, { n, shards, tapped, rate: +(process.env.RATE ?? 80) }), spy = tapped && new (require('./spy'))();
    let good = true;
    fs.mkdirSync(c.dir);
    say(`${part} in ${c.dir}`);
    try {
      await Promise.all([c.create(), makeDesks(c)]);
      for (const [number, fault] of faults.split(',').entries()) {
        if (fault in AFTERWARDS) {
          const problems = await AFTERWARDS[fault](c, say);
          say(`${problems.length ? 'BROKEN' : 'held'} ${size}:${fault} ${[...new Set(problems)].slice(0, 12).join('\n  ')}`);
          if (problems.length) [failed, good] = [true, false];
          continue;
        }
        const text = JSON.stringify(await day(c, number, fault, spy));
        fs.writeFileSync(c.file(`record-${number}.json`), text);
        good = judge(`${size}:${fault}#${number}`, text) && good;
      }
    } catch (e) { say(`BROKEN ${part} stopped: ${e.stack}`); failed = true; good = false; }
    c.stop();
    if (good && !process.env.KEEP) fs.rmSync(c.dir, { recursive: true, maxRetries: 9 });
  }
  if (!failed && !process.env.KEEP) fs.rmSync(top, { recursive: true });
  say(failed ? `FAILED. See ${top}` : 'Every promise held.');
}

process.on('exit', () => cluster?.stop());
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(2));
main(process.argv.slice(2)).then(() => process.exit(+failed));
