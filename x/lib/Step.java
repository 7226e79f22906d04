import gavel.client.*;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.bid.*;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.lane.Rank;
import gavel.protocol.tally.*;
import gavel.wire.Digest;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/**
 * Open-loop load through the product's client, a record of every answer, and a check of that against the result.
 * Each argument is one auction: "NAME RATE SECONDS own|shared [gap=S] [chg=PERCENT] [;MS_FROM_CLOSE shell command]...".
 */
public class Step {
    static final int ACCOUNTS = Integer.getInteger("accounts", 4000), LOTS = 200;
    static Network network; static List<Sealer.Bidder> bidders; static Client[] own, shared; static boolean broke;
    static SigningKey key(int a) { return SigningKey.fromSeed(ByteBuffer.allocate(32).putInt(a + 1).array()); }
    static long now() { return System.currentTimeMillis(); }
    static void until(long ms) { for (long d; (d = ms - now()) > 0; ) LockSupport.parkNanos(d * 1_000_000); }
    static void sh(String c) { try { new ProcessBuilder("bash", "-c", System.getProperty("pre", "") + c).inheritIO().start().waitFor(); } catch (Exception e) { throw new RuntimeException(e); } }

    static Object get(Object o, String f) throws Exception { var x = o.getClass().getDeclaredField(f); x.setAccessible(true); return x.get(o); }
    /** At the close: the connections of accounts that have sent for 5 s and have no receipt. It only reads. */
    static void dump(int[] acct, Rank[] rank, long[] sent, long close) throws Exception {
        int[] acks = new int[ACCOUNTS], old = new int[ACCOUNTS]; var kinds = new TreeMap<String, Integer>();
        for (int i = 0; i < acct.length; i++) { if (rank[i] != null) acks[acct[i]]++; if (sent[i] < close - 5000) old[acct[i]]++; }
        for (int a = 0; a < ACCOUNTS; a++) {
            int open = 0, dial = 0;
            for (Object r : (List<?>) get(get(((Map<?, ?>) get(own[a], "links")).values().iterator().next(), "routes"), "routes")) { String st = get(r, "state").toString(); if (st.equals("OPEN")) open++; if (st.equals("DIALLING")) dial++; }
            kinds.merge((acks[a] == 0 && old[a] > 0 ? "NO RECEIPT " : "served ") + (open == 0 ? "open=0" : "open>0") + (open + dial == network.cluster().size() ? " all linked" : ""), 1, Integer::sum);
        }
        System.out.println("   connections at the close: " + kinds + ", files " + new File("/proc/self/fd").list().length);
    }

    public static void main(String[] args) throws Exception {
        network = new Network(ClusterFile.read(Path.of("cluster.json")));
        bidders = IntStream.range(0, ACCOUNTS).parallel().mapToObj(i -> new Sealer.Bidder(key(i), network.cluster().shardOf("t" + i))).toList();
        shared = IntStream.range(0, 3).mapToObj(_ -> network.client(network.cluster().size())).toArray(Client[]::new);
        for (String step : args) run(step);
        System.exit(broke ? 1 : 0);
    }

    static void run(String spec) throws Exception {
        String[] parts = spec.split(";"), w = parts[0].trim().split(" +");
        String name = w[0]; int rate = Integer.parseInt(w[1]), secs = Integer.parseInt(w[2]), n = rate * secs, shards = network.cluster().shards();
        boolean isOwn = w[3].equals("own");
        Map<String, Integer> opt = new HashMap<>();
        for (int i = 4; i < w.length; i++) opt.put(w[i].split("=")[0], Integer.parseInt(w[i].split("=")[1]));
        int gap = opt.getOrDefault("gap", 0), chg = opt.getOrDefault("chg", 0);
        int setup = opt.getOrDefault("setup", 7) + n / 90_000;
        if (isOwn && own == null) {
            own = new Client[ACCOUNTS]; setup += 8;
            for (int i = 0; i < ACCOUNTS; i++) { own[i] = network.client(); own[i].identify("t" + i, bidders.get(i).key()); }
        }
        long close = (now() / 1000 + setup + secs + gap) * 1000, begin = close - (secs + gap) * 1000L;
        Files.writeString(Path.of("lots.csv"), "lot,reserve,deposit\n" + IntStream.range(0, LOTS).mapToObj(i -> "l" + i + ",10,1000\n").collect(Collectors.joining()));
        sh("$GAVEL exchange list lots.csv --name " + name + " --close " + Instant.ofEpochMilli(close) + " >list.out 2>&1 || cat list.out");
        var auction = shared[0].reader().auction(name).get(60, TimeUnit.SECONDS);
        Bidding[] via = new Bidding[ACCOUNTS]; Map<Integer, Bidding> pool = new HashMap<>();
        for (int a = 0; a < ACCOUNTS; a++) {
            int s = bidders.get(a).shard(), c = a % 3;
            Client client = isOwn ? own[a] : shared[c];
            via[a] = isOwn ? client.bidding(auction.id(), auction.closeNs(), s) : pool.computeIfAbsent(c * 100 + s, _ -> client.bidding(auction.id(), auction.closeNs(), s));
            if (isOwn || a < 100) client.connect(s);
            if (!isOwn && a < 100) client.identify("t" + a, bidders.get(a).key());
        }
        // Row i is a bid, or (in the second half of its run of 512) a replacement or withdrawal of row i - 256.
        int[] acct = new int[n], lot = new int[n], orig = new int[n]; long[] amount = new long[n];
        Entries[] entry = new Entries[n]; Digest[] slot = new Digest[n];
        Sealer sealer = via[0].sealer();
        IntStream.range(0, (n + 511) / 512).parallel().forEach(run -> {
            var sr = new SecureRandom(); var r = ThreadLocalRandom.current();
            for (int from = run * 512; from < Math.min(n, run * 512 + 512); from += 256) {
                int to = Math.min(n, from + 256); var drafts = new ArrayList<Sealer.Draft>();
                for (int i = from; i < to; i++) {
                    int o = orig[i] = from % 512 != 0 && r.nextInt(50) < chg ? i - 256 : -1;
                    acct[i] = o < 0 ? (int) (ACCOUNTS * Math.pow(r.nextDouble(), 2.5)) : acct[o]; lot[i] = o < 0 ? r.nextInt(LOTS) : lot[o]; amount[i] = 100L * r.nextInt(1, 1000);
                    drafts.add(new Sealer.Draft(bidders.get(acct[i]), lot[i], new Money(amount[i]), new Money(100_000), o < 0 ? Optional.empty() : Optional.of(Change.first(slot[o]))));
                }
                Entries all = sealer.bids(drafts, sr);
                for (int i = from; i < to; i++) {
                    entry[i] = all.only(i - from);
                    if (orig[i] >= 0 && r.nextBoolean()) { amount[i] = -1; entry[i] = sealer.withdrawal(bidders.get(acct[i]), lot[i], Change.first(slot[orig[i]])); }
                    slot[i] = entry[i].slot(auction.id(), bidders.get(acct[i]).shard(), 0);
                }
            }
        });
        System.gc();
        long spare = begin - now();
        for (int p = 1; p < parts.length; p++) {
            String[] f = parts[p].trim().split(" ", 2);
            Thread.ofPlatform().start(() -> { until(close + Long.parseLong(f[0])); sh("CLOSE=" + close + "; " + f[1]); });
        }
        long[] sent = new long[n], answered = new long[n]; String[] answer = new String[n]; Rank[] rank = new Rank[n];
        var done = new CountDownLatch(n); long late = 0;
        until(begin);
        long cpu0 = ProcessHandle.current().info().totalCpuDuration().get().toMillis(), mono0 = System.nanoTime(), wall0 = now();
        for (int i = 0; i < n; i++) {
            long due = begin + i * 1000L / rate; until(due); int k = i;
            late = Math.max(late, (sent[i] = now()) - due);
            via[acct[i]].send(entry[i]).getFirst().thenAccept(f -> {
                answered[k] = now(); rank[k] = f.rank().orElse(null);
                answer[k] = f instanceof Fate.Acknowledged ? "ack" : f.getClass().getSimpleName().toLowerCase() + f.against().map(x -> ":" + x).orElse("");
                done.countDown();
            });
        }
        try { System.out.println("STATE " + gavel.client.policy.Delivery.class.getMethod("dbg").invoke(null)); } catch (NoSuchMethodException e) {}
        double cores = (ProcessHandle.current().info().totalCpuDuration().get().toMillis() - cpu0) / (double) (now() - wall0);
        until(close);
        CertifiedResult result = null;
        while (result == null) try { result = shared[0].reader().result(auction.id()).get(opt.getOrDefault("wait", 150), TimeUnit.SECONDS); }
            catch (ExecutionException e) { Thread.sleep(200); }
            catch (TimeoutException e) { System.out.println(name + ": NO RESULT"); broke = true; return; }
        long resultMs = now() - close;
        boolean all = done.await(20, TimeUnit.SECONDS);
        Map<Digest, RevealedRow> rows = new ConcurrentHashMap<>(); var bad = new TreeMap<String, Integer>();
        for (int s = 0; s < shards; s++) shared[0].reader().rows(result, s, page -> page.forEach(r -> { if (rows.put(r.slot(), r) != null) bad.merge("revealed twice", 1, Integer::sum); })).get(200, TimeUnit.SECONDS);
        shared[0].reader().end(auction.id()).get(100, TimeUnit.SECONDS);
        java.util.function.Consumer<String> no = what -> bad.merge(what, 1, Integer::sum);
        if (!all) no.accept("a fate never came");
        int[] best = new int[LOTS]; Arrays.fill(best, -1); boolean[] gone = new boolean[n]; int in = 0;
        for (int i = 0; i < n; i++) if (orig[i] >= 0 && rows.containsKey(slot[i])) gone[orig[i]] = true;
        var kinds = new TreeMap<String, Integer>(); int[] perSecond = new int[secs + gap + 1], missedBy = new int[secs], worst = new int[secs], accMissed = new int[ACCOUNTS], accAll = new int[ACCOUNTS];
        int missed = 0, missed1s = 0; long oldest = 0, lastAck = 0; var waits = new ArrayList<Integer>();
        try (var out = new PrintWriter(Files.newBufferedWriter(Path.of(name + ".csv")))) {
            out.println("account,shard,sent_ms,answered_ms,answer,revealed,owner");
            for (int i = 0; i < n; i++) {
                RevealedRow r = rows.get(slot[i]); accAll[acct[i]]++;
                out.println(acct[i] + "," + bidders.get(acct[i]).shard() + "," + (sent[i] - close) + "," + (answered[i] - close) + "," + answer[i] + "," + (r != null) + "," + (r == null ? "" : r.rank().lane().owner()));
                kinds.merge(answer[i] + (r == null ? "/out" : "/in"), 1, Integer::sum);
                if (rank[i] != null) {
                    waits.add((int) (answered[i] - sent[i])); lastAck = Math.max(lastAck, answered[i]);
                    worst[i / rate] = Math.max(worst[i / rate], (int) (answered[i] - sent[i]));
                    perSecond[(int) Math.min(secs + gap, (answered[i] - begin) / 1000)]++;
                    if (r == null) no.accept("acknowledged but not revealed"); else if (r.rank().compareTo(rank[i]) > 0) no.accept("ranks behind its receipt");
                }
                if (r == null) { missed++; missedBy[i / rate]++; if (sent[i] < close - 1000) { missed1s++; accMissed[acct[i]]++; } oldest = Math.max(oldest, close - sent[i]); continue; }
                in++;
                if (answer[i] != null && answer[i].startsWith("refused")) no.accept("refused but revealed");
                if (r.rank().stampNs() >= auction.closeNs() || sent[i] > close) no.accept("late but revealed");
                if (r.rank().stampNs() / 1_000_000 < sent[i] - 2) no.accept("stamped before it was sent");
                if (!r.account().equals("t" + acct[i]) || !r.lot().equals("l" + lot[i]) || r.amount().map(Money::cents).orElse(-1L) != amount[i]) no.accept("altered");
                if (gone[i] != (r.status() == Status.WITHDRAWN)) no.accept("wrong status");
                int b = best[lot[i]];
                if (!gone[i] && amount[i] >= 1000 && (b < 0 || amount[i] > amount[b] || amount[i] == amount[b] && r.rank().compareTo(rows.get(slot[b]).rank()) < 0)) best[lot[i]] = i;
            }
        }
        if (in != rows.values().stream().filter(r -> !r.account().equals("cli")).count()) no.accept("revealed but never sent");
        for (var l : result.result().lots()) { int b = best[Integer.parseInt(l.lot().substring(1))]; if (!l.winner().map(Offer::slot).equals(b < 0 ? Optional.empty() : Optional.of(slot[b]))) no.accept("wrong winner"); }
        { long latest = 0; int passed = 0; var byLane = new TreeMap<Integer, Long>(); var cnt = new TreeMap<Integer, Integer>();
          for (int i = 0; i < n; i++) { var r = rows.get(slot[i]); if (r != null) { latest = Math.max(latest, sent[i]); byLane.merge(r.rank().lane().owner(), sent[i] - close, Math::max); cnt.merge(r.rank().lane().owner(), 1, Integer::sum); } }
          for (int i = 0; i < n; i++) if (!rows.containsKey(slot[i]) && sent[i] + 1000 <= latest) passed++;
          System.out.println("PASSED OVER " + passed + ", spread " + (latest - close + oldest) + " ms, latest by lane " + byLane.values() + " counts " + cnt.values()); }
        if (resultMs > 30_000) no.accept("results after 30 s");
        Collections.sort(waits); broke |= !bad.isEmpty();
        long none = IntStream.range(0, ACCOUNTS).filter(a -> accMissed[a] > 0).count();
        System.out.printf("== %s %s: sent %d, counted %d (%d/s), missed %d (%d sent over 1 s before the close, oldest %d ms, from %d accounts), wait p50 %d p99 %d max %d, last ack %+d ms, result %d ms%n   %s%n   acks/s %s%n   missed by second sent %s%n   worst wait by second %s%n   generator: %.1f cores, %d ms late at worst, %d ms spare, clock drift %d ms. CHECK %s%n",
            Instant.now().toString().substring(11, 19), parts[0], n, in, in / secs, missed, missed1s, oldest, none, waits.isEmpty() ? 0 : waits.get(waits.size() / 2), waits.isEmpty() ? 0 : waits.get((int) (waits.size() * .99)), waits.isEmpty() ? 0 : waits.getLast(),
            lastAck - close, resultMs, kinds, Arrays.toString(perSecond), Arrays.toString(missedBy), Arrays.toString(worst), cores, late, spare, now() - wall0 - (System.nanoTime() - mono0) / 1_000_000, bad.isEmpty() ? "ok" : "FAILED " + bad);
    }
}
