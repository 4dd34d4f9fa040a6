select * from {{ ref('sessions') }}
qualify started <= lag(ended) over (partition by user_id order by started)
