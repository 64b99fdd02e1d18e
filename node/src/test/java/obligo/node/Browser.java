package obligo.node;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import obligo.golden.Installed;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Making one skips the test if it is not installed. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  Browser() {
    ChromeOptions options = new ChromeOptions();
    options.setBinary(Installed.program("chromium", "chromium").toFile());
    options.addArguments(
        "--headless",
        "--window-size=1440,1200",
        "--disable-gpu",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    Path program = Installed.program("chromedriver", "chromium-driver");
    var service = new ChromeDriverService.Builder().usingDriverExecutable(program.toFile());
    driver = new ChromeDriver(service.build(), options);
  }

  void open(URI url) {
    driver.get(url.toString());
  }

  /** Shows a page of the console afresh. */
  void go(Object page) {
    run(
        "history.replaceState(null, '', arguments[0]); dispatchEvent(new Event('hashchange'))",
        page);
  }

  String url() {
    return String.valueOf(driver.getCurrentUrl());
  }

  /** Waits until the text of some element that the selector finds has that in it. */
  void sees(String selector, String text) {
    try {
      Await.until(
          selector + " shows " + text,
          () -> texts(selector).stream().anyMatch(each -> each.contains(text)));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + ": " + texts("body") + errors(), e);
    }
  }

  /** Read in one step, since the page may be drawn again at any time. */
  List<String> texts(String selector) {
    Object found =
        run(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent.toWellFormed())",
            selector);
    return found instanceof List<?> list ? list.stream().map(String::valueOf).toList() : List.of();
  }

  void click(String selector) {
    run("document.querySelector(arguments[0]).dispatchEvent(new MouseEvent('click'))", selector);
  }

  void pointAt(String selector) {
    new Actions(driver).moveToElement(driver.findElement(By.cssSelector(selector))).perform();
  }

  /** Clicks with the pointer itself, which moves the focus too. */
  void press(String selector) {
    new Actions(driver).click(driver.findElement(By.cssSelector(selector))).perform();
  }

  /** How wide an element's content is on a screen of so many pixels. */
  long widthOnAScreenOf(int pixels, String selector) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", pixels, "height", 800, "deviceScaleFactor", 1, "mobile", true));
    Object width = run("return document.querySelector(arguments[0]).scrollWidth", selector);
    driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    return Long.parseLong(String.valueOf(width));
  }

  void enter(String selector, String text) {
    WebElement input = driver.findElement(By.cssSelector(selector));
    input.clear();
    input.sendKeys(text, Keys.ENTER);
  }

  @Nullable Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** What scripts threw, and what the page's policy or the server refused, since the last call. */
  List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
