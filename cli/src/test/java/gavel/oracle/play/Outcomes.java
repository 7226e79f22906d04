package gavel.oracle.play;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.oracle.history.Answer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the library's outcomes and statements as JSON, which is also how the desk gives them. */
final class Outcomes {
    private Outcomes() {}

    static Answer read(JsonNode json) {
        JsonNode caveats = json.path("caveats");
        List<String> verdicts = json.findValuesAsText("verdict");
        Answer.Verdict verdict = Answer.Verdict.FAILED;
        if (caveats.hasNonNull("doubt") || verdicts.contains("unconfirmed")) {
            verdict = Answer.Verdict.UNCONFIRMED;
        } else if (json.findPath("alerts").isEmpty() && verdicts.stream().allMatch(it -> it.matches("done|saved"))) {
            verdict = Answer.Verdict.CONFIRMED;
        }
        Stream<JsonNode> bids = Stream.concat(
                Stream.of("bids", "earlier").map(json::path).flatMap(JsonNode::valueStream),
                json.findValues("bid").stream());
        String words = Stream.of("why", "doubt", "alerts", "notes", "remark")
                .flatMap(field -> json.findValues(field).stream())
                .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
                .filter(JsonNode::isTextual)
                .map(JsonNode::asText)
                .distinct()
                .collect(Collectors.joining(". "));
        return new Answer(
                verdict, bids.filter(JsonNode::isObject).map(Door::shown).toList(), words);
    }
}
