# The page's plots cut digits, reversed trends and hid `nan`

- **Found by:** an independent model-run test of the fleet page in a browser.
- **Symptom:** Long ticks lost digits and signs, versions that were annotated latest first gave a reversed line, and a line crossed `nan`.
- **Cause:** A tick had 58 px, the x axis was the time of annotating, and texts were skipped.
- **Fix:** A tick has the whole width and every digit. Versions are ordered by the node's history. A value that is no number breaks the line, and has a mark. Up to 256 keys have a plot.
- **Cost:** A version that is not among the node's last 10,000 stays at the time of its annotation, which the page then says.
- **Test:** The tests `test_a_plot_*` in `python/tests/test_fleet_page.py`.
