package gavel.oracle.play;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Served;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Step;
import gavel.protocol.file.Json;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The desk's API. It allows a further bid as the page does, by the slips of a preview. */
public record DeskDoor(Served desk) implements Door {
    @Override
    public Answer give(Call call) {
        try {
            HttpResponse<String> reply = ask(call);
            return switch (reply.statusCode()) {
                case 200 -> Outcomes.read(json(reply));
                case 400, 409, 503 -> new Answer(Answer.Verdict.NOTHING_SENT, List.of(), reply.body());
                default -> new Answer(Answer.Verdict.CRASHED, List.of(), reply.body());
            };
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("the desk did not answer", e);
        }
    }

    @Override
    public void close() {
        desk.close();
    }

    private HttpResponse<String> ask(Call call) throws IOException, InterruptedException {
        Step.Command command = call.command();
        String auction = "/api/auctions/"
                + json(desk.get("/api/overview")).findValuesAsText("id").getLast();
        if (!command.verb().instructs()) {
            return desk.get(auction + "/bids");
        }
        Map<String, Object> form = new HashMap<>();
        if (command.verb().puts()) {
            form.put(
                    command.rows().stream().allMatch(row -> row.ask().isPresent()) ? "bids" : "withdrawals",
                    call.cells());
            form.put("book", command.verb().setsBook());
            return desk.post(auction + "/put", Json.mapper().writeValueAsString(form));
        }
        form.put(
                "kind",
                command.verb().places() ? Step.Verb.PLACE : command.verb().setsBook() ? "book" : command.verb());
        form.put("rows", call.cells());
        if (command.verb() == Step.Verb.SET_BORDER) {
            form.put("borders", List.of(command.border()));
        }
        if (command.verb() == Step.Verb.ADD) {
            form.put(
                    "allow",
                    json(desk.post(auction + "/plan", Json.mapper().writeValueAsString(form)))
                            .path("steps")
                            .findValuesAsText("id"));
        }
        return desk.post(auction + "/send", Json.mapper().writeValueAsString(form));
    }

    private static JsonNode json(HttpResponse<String> reply) {
        return Json.decode(JsonNode.class, reply.body());
    }
}
