package gavel.oracle.play;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Ask;
import gavel.oracle.history.Row;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.protocol.api.AuctionInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One of the trader's interfaces, on one machine. */
public interface Door extends AutoCloseable {
    /**
     * A command, with what its interface needs to give it.
     *
     * @param slots those that rows name
     * @param listing the one that a program addresses
     */
    record Call(Step.Command command, Map<Row, String> slots, AuctionInfo listing) {
        List<Map<String, String>> cells() {
            return command.rows().stream().map(row -> Door.cells(row, slots)).toList();
        }
    }

    Answer give(Call call);

    @Override
    default void close() {}

    /** A row's cells that are not empty, by the columns of a file. */
    private static Map<String, String> cells(Row row, Map<Row, String> slots) {
        Map<String, String> cells = new LinkedHashMap<>();
        cells.put("lot", row.lot());
        cells.put("amount", String.valueOf(row.ask().price()));
        cells.put("quantity", String.valueOf(row.ask().megawatts()));
        cells.put("deposit", String.valueOf(row.deposit()));
        cells.put("reference", row.reference());
        cells.put("line", String.valueOf(row.line()));
        cells.put("slot", slots.getOrDefault(row, ""));
        cells.values().removeAll(Set.of("", "0"));
        return cells;
    }

    /** Reads a bid from any interface's JSON, since they share these fields. */
    static Shown shown(JsonNode bid) {
        Shown.State state = switch (bid.path("state").asText()) {
            case "acknowledged" -> Shown.State.STANDS;
            case "unconfirmed" -> Shown.State.UNCONFIRMED;
            case "waiting" -> Shown.State.WAITING;
            default -> bid.path("status").asText().matches("won|lost") ? Shown.State.STANDS : Shown.State.ENDED;
        };
        return new Shown(
                bid.path("lot").asText(),
                new Ask(
                        (int) bid.path("amount").asDouble(),
                        bid.path("quantity").asInt()),
                Shown.line(bid.path("line").asText()),
                Performance.unlessStandard((int) bid.path("deposit").asDouble()),
                state,
                bid.path("slot").asText());
    }
}
