site_name: graphquilt
site_description: Nightly embeddings for graphs with billions of edges, on ordinary CPUs.
site_dir: build/site
strict: true

theme:
  name: readthedocs
  highlightjs: false
extra_css: [site.css]

nav:
  - Home: index.md
  - Learn:
      - Tutorial: tutorial.md
      - Recommendations: recommendation.md
      - Fraud: fraud.md
  - Use: [input.md, reading.md, new-products.md, tables.md, serving.md, export.md, outputs.md, erasing.md, using-an-export.md, scoring.md]
  - Operate: [deploying.md, spot.md, dated-lake.md, following.md, bucket.md, backups.md, upgrading.md, runs.md, checks.md, faults.md, production.md, runbook.md, zones.md, security.md]
  - Understand: [how-it-works.md, catalog.md, quality.md, Promises: promises.md, limits.md, known-issues.md]
  - Reference: [api.md, settings.md, glossary.md]

# These are for contributors, who read them beside the source.
exclude_docs: |
  formats.md
  formulas.md
  the-plan.md

validation:
  omitted_files: warn
  unrecognized_links: warn
  anchors: warn

markdown_extensions:
  - pymdownx.highlight: { noclasses: true }
  - pymdownx.superfences
  - toc: { permalink: true }

hooks: [scripts/site_links.py]

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [src]
          options:
            heading_level: 3
            members_order: source
            separate_signature: true
            show_bases: false
            show_root_full_path: false
            show_root_heading: true
            show_source: false
            docstring_section_style: list
