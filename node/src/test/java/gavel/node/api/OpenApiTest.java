package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Listing;
import gavel.protocol.Placement;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AccountProof;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Status;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.SignedHeight;
import gavel.protocol.log.OrderReply;
import gavel.protocol.opening.LotShares;
import gavel.protocol.opening.OpenedChunk;
import gavel.protocol.roll.Extract;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.ProvedLots;
import io.vertx.core.Vertx;
import io.vertx.core.json.JsonObject;
import io.vertx.openapi.contract.OpenAPIContract;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenApiTest {
    private static final String SCHEMAS_START = "\n  schemas:\n";
    private static final List<Class<?>> REPLIES = Stream.concat(
                    Stream.of(
                            Status.class,
                            AccountProof.Challenge.class,
                            Listing.class,
                            Placement.class,
                            Answers.class,
                            AccountInfo.class,
                            Extract.class,
                            CertifiedResult.class,
                            ProvedLots.class,
                            LotShares.class,
                            OpenedChunk.class,
                            Ended.class,
                            ExchangeKeys.class,
                            SignedHeight.class,
                            OrderReply.class,
                            CertifiedCheckpoint.class,
                            Problem.Body.class),
                    Stream.of(Replies.class.getClasses()))
            .toList();

    @Test
    void itsSchemasAreTheRecords() throws Exception {
        String text = OpenApi.text();
        String derived = text.substring(0, text.indexOf(SCHEMAS_START)) + SCHEMAS_START + Schemas.yaml(REPLIES);
        if (Boolean.getBoolean("gavel.rewrite")) {
            Files.writeString(OpenApi.FILE, derived);
        }
        assertThat(OpenApi.text().equals(derived))
                .withFailMessage("a record has changed. If that is meant, run this test with -Dgavel.rewrite=true")
                .isTrue();
    }

    @Test
    void itIsValidOpenApi() throws Exception {
        // Once it has validated a file, the library refuses the media types that it could not parse.
        String json = OpenApi.tree()
                .toString()
                .replaceAll("application/(vnd.gavel.wire|yaml)", "application/octet-stream")
                .replace("problem+json", "json");
        Vertx vertx = Vertx.vertx();
        try {
            assertThat(OpenAPIContract.from(vertx, new JsonObject(json)).await().operations())
                    .hasSameSizeAs(OpenApi.operations());
        } finally {
            vertx.close().await();
        }
    }
}
