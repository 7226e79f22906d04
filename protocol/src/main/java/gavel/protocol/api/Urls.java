package gavel.protocol.api;

import gavel.protocol.Edition;
import gavel.protocol.lane.LaneId;
import gavel.protocol.opening.ChunkId;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.Collectors;

/** Where things are in version 1 of the API. The OpenAPI file describes each. */
public final class Urls {
    /** The media type of the binary encoding. Anyone who does not ask for it gets JSON. */
    public static final String WIRE_TYPE = "application/vnd.gavel.wire";

    /** The HTTP status of a read that this process has moved to its archive. Another may still serve it. */
    public static final int ARCHIVED_STATUS = 409;

    /** The header on a read of the ledger by a process that hears no quorum, and so may lack the latest orders. */
    public static final String WITHOUT_QUORUM_HEADER = "gavel-without-quorum";

    /** Names the shard of the process that answers, since one TLS key serves all of a validator's. */
    public static final String SHARD_HEADER = "gavel-shard";

    /** The sum of the counts of that shard's moves, if it has any. */
    public static final String MOVES_HEADER = "gavel-moves";

    /** The query parameter by which a reader of the auctions takes such an answer from a process that still recovers, too. */
    public static final String RECOVERING = "recovering";

    /** The query parameter that names the newest rules which a client knows. Releases up to 4.0.0 send none. */
    public static final String EDITION = "edition";

    public static final String OPENAPI = "/v1/openapi.yaml";
    /** Asks for the head of the reply to entries as soon as the validator has them, and marks such a head. */
    public static final String NOTICE_HEADER = "gavel-notice";

    public static final String STATUS = "/v1/status";
    public static final String PLACEMENTS = "/v1/placements";
    public static final String UNARCHIVED = "/v1/unarchived";
    public static final String MOVES = "/v1/moves";
    public static final String ROLL = "/v1/roll";
    public static final String WATCH = "/v1/watch";
    public static final String UNWATCH = "/v1/unwatch";
    public static final String CONNECTION = "/v1/connection";
    public static final String AUCTIONS = "/v1/auctions";
    public static final String ACCOUNTS = "/v1/accounts";
    public static final String ORDERS = "/v1/orders";
    public static final String CANCELLATIONS = "/v1/cancellations";
    public static final String PAYOUTS = "/v1/payouts";
    public static final String EXCHANGE_KEYS = "/v1/exchange-keys";
    public static final String BLOCKS = "/v1/log/blocks";
    public static final String HEIGHT = "/v1/log/height";
    public static final String SIGNED_HEIGHT = "/v1/log/signed-height";
    public static final String SUCCESSOR = "/v1/log/successor";
    public static final String HANDOVER = "/v1/log/handover";
    public static final String RULES = "/v1/log/rules";
    public static final String INHERITANCE = "/v1/log/inheritance";

    private Urls() {}

    /** For a read whose answer depends on the rules that this release knows. */
    public static String withEdition(String address) {
        return address + (address.contains("?") ? "&" : "?") + EDITION + "=" + Edition.NEWEST.number();
    }

    /** By its id, or by a name for the latest auction that has it. */
    public static String auction(Object auction) {
        return AUCTIONS + "/" + auction;
    }

    public static String inheritedName(String auction) {
        return "/v1/log/inherited-names/" + auction;
    }

    public static String placement(Object id) {
        return PLACEMENTS + "/" + id;
    }

    public static String order(Object subject) {
        return ORDERS + "/" + subject;
    }

    public static String acceptance(Object cluster) {
        return "/v1/log/acceptances/" + cluster;
    }

    public static String barredKey(Object key) {
        return "/v1/log/barred-keys/" + key;
    }

    public static String listing(Digest auction) {
        return auction(auction) + "/listing";
    }

    public static String terms(Object auction) {
        return auction(auction) + "/terms";
    }

    public static String keys(Object auction, String account) {
        return auction(auction) + "/keys/" + account;
    }

    public static String barDates(String account) {
        return "/v1/bar-dates/" + account;
    }

    public static String entries(Digest auction) {
        return auction(auction) + "/entries";
    }

    public static String ownEntries(Digest auction) {
        return auction(auction) + "/account-entries";
    }

    public static String ownEntries(Digest auction, Omission omission) {
        return ownEntries(auction) + omission.query();
    }

    public static String receipts(Digest auction) {
        return auction(auction) + "/receipts";
    }

    public static String fates(Digest auction) {
        return auction(auction) + "/fates";
    }

    public static String result(Digest auction) {
        return auction(auction) + "/result";
    }

    public static String wins(Digest auction, String account) {
        return auction(auction) + "/accounts/" + account + "/wins";
    }

    public static String accountRows(Digest auction, String account) {
        return auction(auction) + "/accounts/" + account + "/rows";
    }

    public static String rows(Digest auction) {
        return auction(auction) + "/rows";
    }

    public static String lot(Digest auction, int lot) {
        return auction(auction) + "/lots/" + lot;
    }

    public static String lots(Digest auction, List<Integer> lots) {
        return auction(auction) + "/lots?lots="
                + lots.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    public static String bulletin(Digest auction, int lot) {
        return lot(auction, lot) + "/bulletin";
    }

    public static String shares(Digest auction, int lot) {
        return lot(auction, lot) + "/shares";
    }

    public static String account(String name) {
        return ACCOUNTS + "/" + name;
    }

    public static String end(Digest auction) {
        return auction(auction) + "/end";
    }

    public static String batches(Digest auction, LaneId lane) {
        return auction(auction) + "/batches?lane=" + lane;
    }

    public static String opening(Digest auction, ChunkId chunk) {
        return auction(auction) + "/chunks/" + chunk.index()
                + chunk.lane().map(lane -> "?lane=" + lane).orElse("");
    }

    public static String checkpoint(Object height) {
        return "/v1/log/checkpoints/" + height;
    }

    public static String snapshotPage(Object height, Object page) {
        return checkpoint(height) + "/pages/" + page;
    }
}
