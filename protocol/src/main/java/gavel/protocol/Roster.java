package gavel.protocol;

import gavel.crypto.sign.VerifyingKey;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the organisations agree on before the key ceremony.
 *
 * @param epoch 1 at first, and one more with each change of members or key
 * @param shards how many it starts with. A {@link Placement} changes that
 * @param threshold the quorum size q, which stores a bid, records a close and opens
 * @param edition the rules that its log starts with, absent from every roster up to 4.0.0. Read it with {@link #rules}
 * @param predecessor the one cluster whose accounts this one can take over. A first epoch has none, and nor has a roster
 *     made by 1.2.0 or earlier
 * @param accountsFrom 1 if the first shard has no accounts. Otherwise it is absent, as in every roster up to 3.0.0
 * @param members validator 1 first
 */
public record Roster(
        String name,
        int epoch,
        int threshold,
        int shards,
        VerifyingKey exchange,
        @Added Optional<Edition> edition,
        Optional<Digest> predecessor,
        @Added Optional<Integer> accountsFrom,
        List<Member> members) {
    public static final int MAX_VALIDATORS = 31;
    public static final int MAX_SHARDS = 64;
    /** From so many on, the log and the result get the first shard to themselves, for at most a twentieth of the machines. */
    private static final int MANY_SHARDS = 20;

    private static final Domain ID = new Domain("roster");
    private static final Domain PREDECESSOR = new Domain("roster-predecessor");
    private static final Domain ACCOUNTS_FROM = new Domain("roster-accounts-from");
    private static final Domain EDITION = new Domain("roster-edition");
    private static final Domain MEMBER = new Domain("member");

    /** Where one process listens. */
    public record Endpoint(String host, int peerPort, int apiPort) {
        private static final Pattern TEXT = Pattern.compile("\\[?(.+?)]?:([0-9]{1,5}):([0-9]{1,5})");

        public Endpoint {
            if (!host.matches("[A-Za-z0-9._:-]{1,253}")) {
                throw new IllegalArgumentException("a host is a DNS name or an IP address");
            }
            if (Math.min(peerPort, apiPort) < 1 || Math.max(peerPort, apiPort) > 65_535) {
                throw new IllegalArgumentException("a port of " + host + " is not from 1 to 65535");
            }
        }

        public static Endpoint parse(String text) {
            Matcher parts = TEXT.matcher(text);
            if (!parts.matches()) {
                throw new IllegalArgumentException("an endpoint is HOST:PEER_PORT:API_PORT, not " + text);
            }
            return new Endpoint(parts.group(1), Integer.parseInt(parts.group(2)), Integer.parseInt(parts.group(3)));
        }

        /** The host as it is written before a port, which puts an IPv6 address in brackets. */
        public String urlHost() {
            return host.contains(":") ? "[" + host + "]" : host;
        }

        public String apiUrl() {
            return "https://" + urlHost() + ":" + apiPort;
        }
    }

    /**
     * One organisation.
     *
     * @param tlsPin the SHA-256 of its TLS public key (SubjectPublicKeyInfo)
     * @param endpoints one for each shard, also for those that were added or taken away later
     */
    public record Member(String name, VerifyingKey identity, Digest tlsPin, List<Endpoint> endpoints) {
        public Member {
            Names.check("validator", name);
            endpoints = List.copyOf(endpoints);
        }

        /** What an organisation reads out, so that the others can check its line of the roster. */
        public Digest fingerprint() {
            return MEMBER.hash(name, identity, tlsPin);
        }
    }

    public Roster {
        Names.check("cluster", name);
        members = List.copyOf(members);
        int n = members.size();
        if (n < 2 || n > MAX_VALIDATORS) {
            throw new IllegalArgumentException("a cluster has 2 to " + MAX_VALIDATORS + " validators, not " + n);
        }
        if (threshold > n || threshold <= n / 2) {
            throw new IllegalArgumentException("the threshold for " + n + " validators is from " + (n / 2 + 1) + " to "
                    + n + ", not " + threshold);
        }
        Placement.requireShards(shards);
        if (accountsFrom.isPresent() && (accountsFrom.get() != 1 || shards == 1)) {
            throw new IllegalArgumentException("only the first of several shards can be without accounts");
        }
        if (!edition.equals(Edition.of(edition).field())) {
            throw new IllegalArgumentException("a roster leaves the first edition out");
        }
        if (epoch < 1) {
            throw new IllegalArgumentException("epochs count from 1, not " + epoch);
        }
        if (epoch == 1 && predecessor.isPresent()) {
            throw new IllegalArgumentException("the first epoch has no predecessor");
        }
        if (members.stream().map(Member::identity).distinct().count() != n
                || members.stream().map(Member::tlsPin).distinct().count() != n) {
            throw new IllegalArgumentException("two validators have the same key");
        }
        for (Member member : members) {
            int addressed = Math.clamp(members.getFirst().endpoints().size(), shards, MAX_SHARDS);
            if (member.endpoints().size() != addressed) {
                throw new IllegalArgumentException(
                        member.name() + " needs one endpoint for each of " + addressed + " shards");
            }
        }
    }

    /** A new cluster's. */
    public Roster(
            String name,
            int epoch,
            int threshold,
            int shards,
            VerifyingKey exchange,
            Optional<Digest> predecessor,
            List<Member> members) {
        this(
                name,
                epoch,
                threshold,
                shards,
                exchange,
                Edition.NEWEST.field(),
                predecessor,
                accountsFrom(shards),
                members);
    }

    /** The same, with no predecessor. */
    public Roster(String name, int epoch, int threshold, int shards, VerifyingKey exchange, List<Member> members) {
        this(name, epoch, threshold, shards, exchange, Optional.empty(), members);
    }

    /** Whether it was made to take over from that cluster, and so can take over from no other. */
    public boolean succeeds(Cluster previous) {
        return epoch == previous.roster().epoch() + 1 && predecessor.equals(Optional.of(previous.id()));
    }

    /** The fingerprint. It leaves addresses out, so that a process can move. */
    public Digest id() {
        Digest id = ID.hash(name, epoch, threshold, shards, exchange);
        for (Member member : members) {
            id = ID.hash(id, member.name(), member.identity(), member.tlsPin());
        }
        id = accountsFrom.isPresent() ? ACCOUNTS_FROM.hash(id, accountsFrom.get()) : id;
        id = edition.isPresent() ? EDITION.hash(id, edition.get()) : id;
        return predecessor.isPresent() ? PREDECESSOR.hash(id, predecessor.get()) : id;
    }

    /** The same cluster's, if only the members' addresses differ. */
    public Roster withMembers(List<Member> moved) {
        return new Roster(name, epoch, threshold, shards, exchange, edition, predecessor, accountsFrom, moved);
    }

    /** How many shards it has addresses for. */
    public int addressedShards() {
        return members.getFirst().endpoints().size();
    }

    /** The same with these addresses for a shard that it has, or for the next. */
    Roster withShard(int shard, List<Endpoint> endpoints) {
        if (shard > addressedShards() || endpoints.size() != members.size()) {
            throw new IllegalArgumentException("shard " + Math.min(shard, addressedShards()) + " lacks addresses");
        }
        List<Member> moved = new ArrayList<>();
        for (Member member : members) {
            List<Endpoint> own = new ArrayList<>(member.endpoints());
            if (shard < own.size()) {
                own.remove(shard);
            }
            own.add(shard, endpoints.get(moved.size()));
            moved.add(new Member(member.name(), member.identity(), member.tlsPin(), own));
        }
        return withMembers(moved);
    }

    static Optional<Integer> accountsFrom(int shards) {
        return shards >= MANY_SHARDS ? Optional.of(1) : Optional.empty();
    }

    public Edition rules() {
        return Edition.of(edition);
    }

    /** Another cluster's, which starts with these rules. */
    public Roster under(Edition rules) {
        return new Roster(name, epoch, threshold, shards, exchange, rules.field(), predecessor, accountsFrom, members);
    }

    public Member member(int validator) {
        return members.get(validator - 1);
    }
}
