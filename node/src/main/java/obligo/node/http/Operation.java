package obligo.node.http;

import java.io.IOException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import obligo.node.security.Grant;

/** One request of the API. */
record Operation(String method, Pattern path, Access access, Handler handler) {
  /** Who gets as far as the handler. */
  enum Access {
    ANYONE,
    ANY_TOKEN,
    READER,
    OPERATOR;

    void check(Request request) {
      if (this != ANYONE) {
        Grant grant = request.grant();
        if ((this == READER && !grant.mayRead())
            || (this == OPERATOR && !(grant instanceof Grant.Operator))) {
          throw Problem.forbidden("the role " + grant.text() + " may not do this");
        }
      }
    }
  }

  /** Answers, or throws a {@link Problem} or a {@link obligo.model.BadInput}. */
  @FunctionalInterface
  interface Handler {
    void handle(Request request, MatchResult path) throws IOException, InterruptedException;
  }

  /** Its method, and HEAD beside GET. */
  List<String> methods() {
    return method.equals("GET") ? List.of(method, "HEAD") : List.of(method);
  }

  static Operation get(String path, Access access, Handler handler) {
    return new Operation("GET", Pattern.compile(path), access, handler);
  }

  static Operation post(String path, Access access, Handler handler) {
    return new Operation("POST", Pattern.compile(path), access, handler);
  }
}
