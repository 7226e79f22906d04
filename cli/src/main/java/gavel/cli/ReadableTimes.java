package gavel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.client.clock.Times;
import gavel.protocol.file.Json;
import java.util.LinkedHashMap;
import java.util.Map;

/** What --json adds for people: beside each moment in nanoseconds since 1970, the same moment in ISO 8601. */
final class ReadableTimes {
    /** By name, since other fields in nanoseconds are durations. */
    private static final Map<String, String> NAMES =
            Map.of("closeNs", "closeTime", "clockNs", "clockTime", "stampNs", "stampTime");

    private ReadableTimes() {}

    static JsonNode added(Object value) {
        JsonNode tree = Json.mapper().valueToTree(value);
        add(tree);
        return tree;
    }

    private static void add(JsonNode node) {
        node.forEach(ReadableTimes::add);
        if (node instanceof ObjectNode object) {
            Map<String, JsonNode> fields = new LinkedHashMap<>();
            object.properties().forEach(field -> {
                fields.put(field.getKey(), field.getValue());
                String readable = NAMES.get(field.getKey());
                if (readable != null) {
                    fields.put(
                            readable,
                            object.textNode(
                                    Times.instant(field.getValue().asLong()).toString()));
                }
            });
            object.removeAll().setAll(fields);
        }
    }
}
