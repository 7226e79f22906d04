package gavel.hostile;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import gavel.node.api.Api;
import gavel.protocol.Edition;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Urls;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Makes requests for every operation of the OpenAPI file. Most parts of each are right, so that it gets far. */
final class Asks {
    private static final int HEAD_BYTES = 7_000;
    private static final List<String> HEADERS = List.of(
            "accept",
            "accept-language",
            "accept-encoding",
            "accept-charset",
            "content-type",
            "cookie",
            "authorization",
            "forwarded",
            "range");

    record Operation(String id, boolean isPost, String path, List<JsonNode> parameters) {}

    final List<Operation> operations = new ArrayList<>();
    private final Target target;

    Asks(Target target) throws IOException {
        this.target = target;
        try (InputStream file = Api.class.getResourceAsStream("openapi.yaml")) {
            JsonNode api = new YAMLMapper().readTree(file);
            api.path("paths")
                    .forEachEntry((path, methods) ->
                            methods.forEachEntry((method, operation) -> operations.add(new Operation(
                                    operation.path("operationId").asText(),
                                    method.equals("post"),
                                    path,
                                    operation
                                            .path("parameters")
                                            .valueStream()
                                            .map(it -> it.has("$ref")
                                                    ? api.at(it.path("$ref")
                                                            .asText()
                                                            .substring(1))
                                                    : it)
                                            .toList()))));
        }
    }

    /** Half are posted, since those have most to get wrong. */
    Ask any(Dice dice) {
        return of(dice, dice.nextBoolean());
    }

    Ask of(Dice dice, boolean isPost) {
        return of(
                dice,
                dice.pick(
                        operations.stream().filter(it -> it.isPost() == isPost).toList()));
    }

    Ask of(Dice dice, Operation operation) {
        Target.Sale sale = dice.chance(0.3)
                ? target.sales.get(target.sales.size() - 1 - dice.nextInt(2))
                : dice.pick(target.sales);
        String path = operation.path();
        List<String> query = new ArrayList<>();
        Map<String, String> headers = new TreeMap<>();
        for (JsonNode parameter : operation.parameters()) {
            String name = parameter.path("name").asText();
            String value = dice.chance(0.04) ? odd(dice) : value(dice, name, parameter.path("schema"), sale);
            boolean isNeeded = parameter.path("required").asBoolean() || name.equals(Urls.EDITION);
            if (parameter.path("in").asText().equals("path")) {
                path = path.replace("{" + name + "}", value);
            } else if (parameter.path("in").asText().equals("header")) {
                headers.put(dice.nextBoolean() ? name : "x-none", value);
            } else if (dice.chance(isNeeded ? 0.97 : 0.3)) {
                query.add(name + "=" + value);
            }
        }
        headers.put("accept", dice.pick(List.of(Urls.WIRE_TYPE, "application/json")));
        if (dice.chance(0.8)) {
            var key = dice.nextBoolean() ? target.keys.getFirst() : dice.pick(target.keys);
            headers.put(
                    "authorization",
                    Pass.sign(target.cluster, key, dice.chance(0.9) ? Target.nowNs() : dice.oddLong())
                            .header());
        }
        Optional<byte[]> body =
                Optional.of(operation).filter(Operation::isPost).map(it -> new Bodies(target, dice, sale).of(it.id()));
        return new Ask(operation.id(), path + "?" + String.join("&", query), headers, body);
    }

    /** Fills the head, with lists of tiny items in one or two places. */
    static Ask swollen(Dice dice, Ask ask) {
        int places = 1 + dice.nextInt(2);
        int bytes = HEAD_BYTES / places / dice.pick(List.of(1, 1, 1, 2, 50));
        String address = ask.address();
        Map<String, String> headers = new TreeMap<>(ask.headers());
        for (int place = 0; place < places; place++) {
            switch (dice.nextInt(7)) {
                case 0, 1, 2 -> address += "&" + list(dice, dice.pick(List.of("&", "&", ";", ",")), bytes);
                case 3, 4, 5 ->
                    headers.put(dice.pick(HEADERS), list(dice, dice.pick(List.of(",", ",", ",", ";")), bytes));
                default -> {
                    for (int i = 0; i < bytes / 40; i++) {
                        headers.put("x" + i, "");
                    }
                }
            }
        }
        return new Ask(ask.operation(), address, headers, ask.body());
    }

    private static String list(Dice dice, String separator, int bytes) {
        IntFunction<String> item = dice.pick(List.<IntFunction<String>>of(
                i -> Integer.toString(i, 36),
                i -> Integer.toString(i, 36),
                i -> "a" + i + "=%E2%82%AC",
                _ -> "a",
                _ -> "a/b;q=0.5",
                _ -> "a".repeat(bytes)));
        StringBuilder list = new StringBuilder(item.apply(0));
        for (int i = 1; list.length() < bytes; i++) {
            list.append(separator).append(item.apply(i));
        }
        return list.toString();
    }

    private String value(Dice dice, String name, JsonNode schema, Target.Sale sale) {
        return switch (name) {
            case Urls.EDITION -> String.valueOf(Edition.NEWEST.number());
            case "auction", "after", "digest", "placement", "cluster" ->
                dice.chance(0.95) ? sale.id().toString() : sale.name();
            case "account", "reference" -> dice.pick(List.of(Target.MALLORY, Target.MALLORY, Target.PAWN, "nobody"));
            case "key" -> dice.pick(target.keys).verifyingKey().toString();
            case "lane" -> dice.nextInt(6) + "." + dice.nextInt(3);
            case "lots" -> "10,".repeat(dice.around(256)) + "01";
            case "waitMs" -> String.valueOf(dice.pick(List.of(0, 1, 200, 10_000)));
            default ->
                String.valueOf(
                        dice.nextBoolean()
                                ? dice.nextInt(3)
                                : dice.around(schema.path("maximum").asLong(100)));
        };
    }

    private static String odd(Dice dice) {
        return dice.pick(List.of(
                "",
                "%",
                "%00",
                "%E2%82%AC",
                "..",
                "/",
                "-0",
                "f".repeat(dice.around(64)),
                "9".repeat(5_000),
                "" + dice.oddLong()));
    }
}
